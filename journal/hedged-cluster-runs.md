# The hedged design on separate machines

Every run with a report was exact. Times are in ms. Runs of one commit from `36992b3` on shared their hosts with each other.

| Commit | Run | p50 | p99 | Worst window |
|---|---|---|---|---|
| `7a5a0c1` | `counts`, seven process faults; the worst is a killed leader | 136 | 440 | 574 |
| `13749e6` | `counts`, eight link and disk faults | 87 | 333 | 313 |
| `13749e6` | `fraud`, 45 s; first 10 s p99 176, normal load 200 | 95 | 151 | 172 |
| `13749e6` | 32 nodes | 167 | 269 | 219 |
| `36992b3` | 16 nodes | 158 | 1,136 | 191 |
| `36992b3` | 64 nodes, 24 million events/s | 314 | 1,569 | 461 |
| `36992b3` | `fraud`, 16 nodes, 228 workers | 188 | 1,017 | 435 |
| `36992b3` | 400 forced workers with stragglers, 45 s | 143 | 1,012 | 961 |
| `07891b1` | `counts` beside the promise check: a killed follower 628, two nodes cut off 672, a power loss 10,105 | 184 | 15,188 | 10,105 |

[performance.md](../docs/performance.md) has the other runs of `07891b1`. Its power loss and 2-core figures are from `36992b3`, and its rolling restart from `80c5f5f`.
Six more runs of `07891b1` (three of the headline, one with faults, `fraud` on 16 nodes, 400 workers) were made, but their reports were lost unread.

- **The p99 above 1 s at 16 and 64 nodes was mostly the generator's.** The pre-encoded producer uses the Java client's network layer, so a node holds its batches behind a redirected
  one for 900 ms. Unlike the Java client, it waited for their answers before it resent. With that fixed, the acknowledgement p99 at 16 nodes fell from 1,008 to 331, and refusals from 1,168 to 0.
- Partitions moved many times in these fault-free runs. Whether those nodes were really slow is not known.
- With 400 workers only the first three windows were late: 559, 950 and 664. Each 8-core host starts 25 JVMs at once. `354d7a4` had 501.
- After the power loss, JVMs listened after 2 to 4 s, a leader existed after 5.3 s, and nodes registered after 7.2 s.
- At 64 nodes a window had its contributions after 69 ms, was published after 138, and its last row arrived after 262.

On `07891b1`, the promise check kept every promise beside 3 million events/s, with a longest client stall of 23 s. `testing/promise-check/run` passed on `36992b3` with 25 s.
Of 100,500 simulator seeds, seven fail, none with a wrong answer: a node stays out of contact with the sequencer (201950427, 202181842, 202193676, 202243387), or a pane lags (202050178, 202160144, 202212306).

`36992b3` is `57b94f4` with the change of `e934053`.
