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
| `07891b1` | `fraud`, 300 s, 105 workers, the README's plot; first 10 s p99 293, normal load 280 | 121 | 192 | 272 |
| `07891b1` | `counts`, 300 s, eleven faults. Followers: stalled 148, killed 91, SIGTERM 114, cut off 105, half CPU 142, +50 ms 145, 3% loss 157, 400 Mbit/s 143. Leader: stalled 446, killed 321, half CPU 111 | 109 | 258 | 446 |
| `07891b1` | 16 nodes | 166 | 560 | 400 |
| `07891b1` | 32 nodes | 196 | 553 | 503 |
| `807847b` | 32 nodes | 147 | 184 | 135 |
| `4161074` | 32 nodes, the first two runs at once | 228 / 211 / 194 | 566 / 414 / 287 | 512 / 368 / 228 |
| `b17cc29` | 32 nodes | 151 | 353 | 307 |
| `56ba622` | `counts`, 300 s, ten faults, a round trip of 4 ms and a generator up to 603 ms behind. Followers: killed 172, half CPU 202, 400 Mbit/s 292. Leader: stalled 560 and 606, killed 622, cut off 482, +50 ms 338, 3% loss 197, slow disk 305 | 185 | 625 | 622 |

Six more runs of `07891b1` (three of the headline, one with faults, `fraud` on 16 nodes, 400 workers) were made, but their reports were lost unread.
[performance.md](../docs/performance.md) has the ten faults and the 32 nodes of `ea34c35`, and the headline of `56ba622`. That headline's report counted 51 windows with inconsistent clocks, and was lost before it was plotted.
Its restarts and short `fraud` runs are of drafts of `e1e68c2` and `3f7730e`. Its runs on 16 and 64 nodes are older than those, and its rolling restart is of `80c5f5f`.

- **The p99 above 1 s at 16 and 64 nodes was mostly the generator's.** The pre-encoded producer uses the Java client's network layer, so a node holds its batches behind a redirected
  one for 900 ms. Unlike the Java client, it waited for their answers before it resent. With that fixed, the acknowledgement p99 at 16 nodes fell from 1,008 to 331, and refusals from 1,168 to 0.
- Partitions moved many times in these fault-free runs. Whether those nodes were really slow is not known.
- With 400 workers only the first three windows were late: 559, 950 and 664. Each 8-core host starts 25 JVMs at once. `354d7a4` had 501.
- After the power loss, JVMs listened after 2 to 4 s, a leader existed after 5.3 s, and nodes registered after 7.2 s.
- At 64 nodes a window had its contributions after 69 ms, was published after 138, and its last row arrived after 262.

On `07891b1`, the promise check kept every promise beside 3 million events/s, with a longest client stall of 23 s. `testing/promise-check/run` passed on `36992b3` with 25 s.
Of 100,500 simulator seeds, seven failed, none with a wrong answer: a node stayed out of contact with the sequencer (201950427, 202181842, 202193676, 202243387), or a pane lagged (202050178, 202160144, 202212306).

On `56ba622`, none of 100,800 new seeds failed, and `testing/promise-check/run` passed with a longest client stall of 14.4 s. Beside 3 million events/s the check passed with 16.4 s.
In that run a killed follower cost 895 ms, one with half its CPU 682, two neighbors that were cut off 7,019, and a power loss 14.6 s.

`36992b3` is `57b94f4` with the change of `e934053`.
