# Recomputation after a failover

**Problem.** After a leader's fault at 3 million events/s, the recomputed shards took 300 to 550 ms, and the window 750 to 1,080. Times below are in ms.

## Reads, or the wait for workers

A trace of every read and task on the reference cluster, with a stall and a kill 70 before a window's end:

| | Stall | Kill |
|---|---|---|
| Records of that window that were computed after the election | 1,200,000 | 870,000 |
| A node's whole share of a window | 375,000 | 430,000 |
| Jobs per node, where one slice was missing | 6 to 16 | 5 to 11 |
| The longest reads | 290 | 290 |
| A task's wait at its worker | 10 to 50 | 5 to 55 |

The reads were slow, and both were slow because there was far too much of them. The input that the election has held back fills the links, and three timeouts then expire:

1. A new owner waited 25 for the backups of the slices that the failed node had delivered, and then had all of them recomputed. So did each hedged merge, which starts after 30 without a heartbeat.
2. Owners put the nodes that they suspected last, so they asked different nodes for one shard. No node declines a recomputation.
3. Without an acknowledgement after 100, an owner asked the next node.

Each further job reads its chunks over the same links. The jobs began in three waves, which fits these causes; the trace did not name each job's requester.

## Changes

| | Stall | Kill |
|---|---|---|
| Before: worst window | 1,078 | 757 |
| A merge waits 250 for a slice that the failed node has delivered, unless a second node has failed. All owners ask the same node for a shard, and the next one only after 250 | 534 | 1,050 |

Each figure is one run, and the second machines were busier: their ordinary windows took 200 instead of 110. The failed node's last slice was now computed once, during the election.
But that trace, which names each job, showed a larger cause. Standbys missed heartbeats and hedged 24 and 61 merges, and those merges asked for whole seconds of **live** nodes to be recomputed: 0.8 and over 2 million records.
So the wait of 250 now applies to every delivered slice that a new or a hedged merge lacks. Other owners still ask for an undelivered slice at once, and its shards go to all.

**Cost.** If a stalled node's backup is missing, as that of spilled rows, its recomputation starts up to 250 later.

The simulator does not show the problem, because its links do not queue: it recomputed only the last slice before the change too.
