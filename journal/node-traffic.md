# What a node spends at 3 million events/s

## Problem

On the [reference cluster](where-the-time-goes.md), a node needs 2.2 of its 4 cores, so 35% steal time saturates it. We expected to find bytes, messages and copies that could go.

## Method

One `fraud` run of `5b6741dd`, with async-profiler and two dumps of `ss -tin` on four nodes. A second run had a throwaway build that logged each message, sync and long task
in a window's first 160 ms. Figures are per second, for a follower at the peak.

| Traffic | MB in | MB out | Data packets, both ways | Pure TCP acknowledgements |
|---|---|---|---|---|
| Producers | 29 | 0.1 | 3,550 | 950 |
| Two replicas of input | 57 | 57 | 2,100 | 950 |
| Tasks and partials | 0.7 | 26 | 1,140 | 510 |
| Everything else: Raft, entries, probes, contributions, results | 6 | 4 | 1,050 | 950 |

**Input is 94% of the bytes**, at 66 per event, and crosses a node's link six times. Partials, contributions and results together are 1%, so a denser encoding gains nothing.

| Cores, on the slower machines | Idle | 200,000 events/s | 3 million |
|---|---|---|---|
| The network's tunnel | 0.2 | 0.6 | 1.0 |
| Kernel workers, for the tunnel and the disk | 0.05 | 0.18 | 0.32 |
| Main loop | 0.06 | 0.27 | 0.41 |
| Kafka, consensus and input writer | 0.08 | 0.29 | 0.36 |

**Two thirds of the peak's cost are already paid at a fifteenth of the rate.** They come from requests and rounds, and not from bytes. A fit over nodes, generators and worker hosts gives the tunnel 60 µs per packet, and 1 ns per byte.
The node's own profile is flat: no method of ours has over 1.1% of the samples, and all copies of input in the JVM have 5%.

## Changes

| Change | Its own gain |
|---|---|
| A node's own chunk waits for half of the mean replication time, and at most 5 ms, so that it shares the sync of its peers' chunks | The trace had 2.7 input syncs per round, of which one held only the own chunk. In one cluster with a round trip of 4 ms, on a busy machine, the writer took 24 ms per second and was scheduled 457 times, against 32 and 38, and 671 and 766, on two nodes without the change |
| The benchmark's usage recorder keeps `/proc/stat` open, parses it afterwards, and skips idle threads | 0.048 instead of 0.093 cores, in one simultaneous pair on a shared machine. It had taken 0.07 of each node |

## Not kept, or not built

| Option | Verdict |
|---|---|
| No preallocation of result segments near a whole second | Its sync lasted up to 15 ms into a window, but ended before the results' syncs. Built and removed |
| Scheduler slices of 20 ms for compilers and executors, or of 0.3 ms for the loops | Switched each second on saturated nodes, the main loop waited 540, 574 and 588 ms per second, against 520 |
| Delayed TCP acknowledgements on the one-way links between nodes | About 9% of the packets. BBR's window can shrink to four packets, and would then wait 40 ms |
| Erasure codes instead of two replicas | A quarter to a third of their bytes, but each chunk would wait for more nodes, and cost more syncs |
| Skipping retention and merge checks in entries that only carry input | About 3% of the JVM's samples, for further conditions in replicated state |
| Fewer probes between voters | 530 packets per second on each voter. Handovers depend on their interval |

## The leader's window

In the trace, seven results were durable 35 to 50 ms after the window's end, the leader's own after 80, and the window was published after 98. The leader had a full share of input, was on a slow machine, and
received 1.1 MB of results. Messages to it took 6 to 12 ms, against 2 to 3 between the others. We concluded that the leader should have no other work.
**That was wrong at eight nodes**: the p50 rose from 250 to 321 in one run each, because the other nodes lacked the capacity.
