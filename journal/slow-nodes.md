# Slow and returning nodes

**Decision:** a node's share of the work is a step from 0 to 5 in the sequencer's state, and `HealthMonitor` moves it.
[operations.md](../docs/operations.md#slow-and-returning-nodes) has the rule. All runs are `fraud` at 3 million events/s on 8 separate
machines, one run each.

## A node that returns

The restart of a killed node cost more than its failure: it got all its partitions and key groups at once, with a cold JVM and no workers.

| Option | Windows when the node returned, ms |
|---|---|
| All work at once | 1,342, 1,662, 1,194 |
| The same, but it launches as many workers as its peers | Not measured. It does nothing about the cold JVM |
| No work until the burst ends | Not built: a second failure would find six nodes carrying the load |
| A quarter of the partitions every 4 s, and key groups last | At most 199, and one window of 429 ten seconds after the last step |

## A node that is slow

We had excluded machines with high steal time from measurements, and called that a property of the test. It was a defect. In one run a
paused leader's partitions moved to four survivors, and one of them then lost 30 to 45% of its CPU time to its host. It still sent heartbeats, so
it kept its work. Its requests timed out and were sent again, the producers' buffers filled with its batches, and the cluster's throughput fell to a
quarter while seven nodes were idle. The burst p99 was 16 s.

| Signal | Verdict |
|---|---|
| Steal time | Only one cause among many, and not portable |
| The router's backlog | It also rises when workers are missing, which moving partitions does not cure |
| The time from sealing a chunk to its verdict, against the median node | Chosen. It covers the node's CPU and its network, and an election raises it on all nodes alike |

With the policy, three 300 s runs in which nodes lost 28 to 48% of their CPU time had a p99 of 457 to 609 ms, and none collapsed. Detection takes
up to 1.5 s, and one node gave work away four times in a run. [flapping-nodes.md](flapping-nodes.md) has the rule that replaced this one.

The run that collapsed showed two smaller faults. With four partitions per node, a failure gave four survivors 25% more load, and three none. With one
partition per peer, each gets 14%. And producers were redirected only 2 s after a change of membership, a delay that each further step
restarted. It is now 250 ms.

## Whether shedding helps, and how fast

One machine, with other work on its remaining cores: four nodes on four cores, 28 partitions, `fraud` from 11,000 to 165,000 events/s. For 8 s at the peak one follower is
stopped for about 70 ms in every 85, with SIGSTOP. Three runs each, in turn, all exact.

| Rule | Seconds from the fault on whose p99 exceeds 400 ms | Worst second's p99, ms |
|---|---|---|
| No shedding | 7 / 8 / 9 | 656 / 945 / 859 |
| Two steps per second above 90 ms (before) | 6 / 4 / 4 | 867 / 643 / 545 |
| Four steps above 90 ms | 4 / 4 / 6 | 1,012 / 956 / 672 |
| **Four steps above 60 ms** | 0 / 3 / 2 | 385 / 695 / 794 |

We suspected that shedding does more harm than good. It shortens the episode, although it does not lower its peak. It was too slow in two ways. The
first two steps moved only one partition of seven. And the signal understates a stall, because a stopped node seals no chunks: one node stayed at step 3 for
four seconds while it delayed every window. The factor of two over the median node is unchanged. The lower threshold has not run on separate machines, where the usual latency is 24 ms.
