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
