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
