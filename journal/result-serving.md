# Which node serves a view

A view's Kafka partition was led by its merge owner, so a consumer waited for a stalled owner even after its standby had committed the result.

| Option | Outcome |
|---|---|
| Move the partition when a hedge wins | Rejected by reasoning. The consumer's fetch is already pending on the stalled node, and it learns of the move only after its request timeout |
| **Serve from the sequencer's leader** | No window is published without the leader anyway. Owners send it each result while they replicate it |

With a follower stalled for 3 s at 3 million events/s, the subscriber's worst window was 111 ms.

The cost is one link for all rows. Mean ms from a window's end, `counts` on separate machines, commit `13749e6`:

| Nodes | Publication | Top-k received | First and last row of `product_stats` |
|---|---|---|---|
| 8 | 30 | 35 | 52, 62 |
| 32 | 65 | 62 | 108, 130 |

The leader's link also carries every commit, so past 4 MiB a second it names the owner as a read replica. Those consumers again wait for a slow owner.

## Windows with many rows

At 32 nodes a window has 290,000 rows. The leader received all of them while it committed, and its redirects left behind the 4 MiB that it served itself.
With 12% steal time on the leader, one window's first row arrived after 139 ms and its last after 512. Above 160,000 rows, owners now send the leader nothing, and it redirects
without reading. The reference burst stays below that. All runs were exact; times are in ms.

| | Leader up to its budget (`59ca2d6`) | **Owners** |
|---|---|---|
| 32 separate machines, one run each on the same hosts: mean publication, first and last row | 70, 114, 155 | 61, 93, 127 |
| Its p50, p99 and worst window | 186, 422, 377 | 166, 273, 225 |
| Five nodes on one machine, 600,000 uniform keys/s, three runs in turn: p50 | 185 / 175 / 187 | 186 / 178 / 182 |
| Its worst window with a stalled follower | 606 / 194 / 196 | 486 / 388 / 331 |
| With a stalled leader | 329 / 317 / 440 | 440 / 379 / 418 |

**It is a trade-off.** On one machine, where no link is a limit, it gains nothing. A stalled owner now always costs the consumers of such a view their request timeout,
where before it did so only if its partition was over the budget. We chose the tail without faults.

A review then found that kcat (librdkafka 2.0.2) stayed with a killed read replica for the remaining 49 s of a run, while Java consumers returned to the leader.
That client sends no leader epoch, so only consumers that send one are redirected now. The leader serves the others whatever its budget.
