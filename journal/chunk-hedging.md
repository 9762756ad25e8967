# Hedged chunk reads and writes, and the late third copy

A read tried replicas one at a time with a timeout of 100 ms, and a write was repeated after 40 ms but kept going to the slow node. Both are on the path of a
[hedged unit](node-hedging.md), which must finish in about 100 ms. They now ask another node after a timeout that follows recent transfers, and skip late nodes.

Input lives for about a second, and on separate machines a node's limit is the bytes that it moves. So a chunk above `log.max-eager-copy-bytes` gets its third copy only if the second
is late, or if it outlives a second. That halves the replication traffic. The price is that a slow successor costs one timeout before it is skipped.

Nodes also seal chunks by the sequencer's time. Their wall clocks differed by up to 19 ms, more than the chunk interval, so their proposals waited for each other's entries.

| `counts` at 3 million events/s, separate machines, mean ms | Input replication | Input commit | Result replication | Result commit |
|---|---|---|---|---|
| `354d7a4` | 8 | 12 to 17 | 8 to 11 | 14 to 21 |
| `13749e6`, quiet hosts | 5.7 | 8.4 | 6.5 | 8.2 |
| `7a5a0c1`, two nodes with 8 to 11% steal time | 8 | 14 | 11 | 14 |

These are different machines, and both later runs had faults. The figures of each change by itself were lost, so only the bytes are a certain gain.

## A timeout that fed on itself

Simulator seed 301016665 loses a tenth of its messages. A write's duration included the timeouts that it had waited, so each loss raised the next timeout: from 32 ms to over 1 s in eight seconds.
A sample now starts at the last request to the node that completed the write. With 15% loss, the mean acknowledgement in `SlowReplicaTest` fell from 424 to 79 ms. Not measured on real machines.

## A replica that slows down gradually

A write's duration is that of its slowest copy, so the timeout rose with a replica whose queue grew, and that replica never counted as late. Both its predecessors then acknowledged as slowly as it did,
which also raised the median from which slow nodes are judged. A queue model of [overload](flapping-nodes.md#overload) showed it: two saturated nodes of eight made at least five take 420 ms.

A sample is now at most twice the time of the same chunk's other remote copy. Only copies at the same distance are compared, so that another zone's longer round trip is no reason to hedge.
With `bin/simulate burst --shapes RAMP --machines BUSY --seeds 5`, the mean window fell from 145 to 97 ms, and the worst one from 293 to 241 in the median seed and from 809 to 323 in the worst.
A node whose two successors were both slow still waited for them, until writes [followed the queues](proportional-shares.md).
