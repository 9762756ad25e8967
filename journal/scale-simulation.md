# What 256 nodes would need

[performance.md](../docs/performance.md#scale) has the present figures.

## Charging CPU time

Each task of a main or consensus loop now blocks it for its measured CPU time. The first profile of 64 nodes had a main loop at 11% of a core, so the quadratic work was real, but not the limit.

| Work | Share of the profile | Now |
|---|---|---|
| `NodeTable.getReports`, for each entry and each report | 5.8% | Cached |
| Searches of `Membership` | 5.9% | Hash maps |
| The origins of an interval, for each result | 3.7% | Cached, with an index |
| Decoding each beacon's paths | 1.5% | Only a change is decoded |
| Each node's standby, for each window | Below 1% | Cached |

These are shares before the changes, which were not timed one by one. Afterwards, applying entries is 45% of the loops' time, and no quadratic function is among the first 50.

With 256 nodes the leader's consensus loop saturates: 18 entries a second instead of 190. Besides its CPU time, the model gives each task 25 µs, and 256 nodes would send 25,000 messages a second.
With chunks every 40 ms it keeps up, and heartbeats and results are then most of its messages. The next step would be to combine proposals on the feed's relays.

Forming a cluster of 256 seeds did not fit 9 GB, because each node keeps every other's reply with two lists of all addresses. Large simulations join through 16 seeds.

## 64 real nodes

`counts` at 24 million events/s on 5b6741dd was exact, with a p50 of 557 ms, a p99 of 13,550 and a worst window of 718.

- **The p99 was a load machine's.** Eight generators sent 220 MB/s each, and the one with 50% steal time managed 181. Use 16.
- Each new leader fell to step 2 or less within 2 s, and the leadership changed five times in 45 s. Above 32 nodes the leader now has no other work. At 8 nodes that was worse (p50 321 against 250).
- Consecutive slow nodes all replicated to the same two successors, and 146 changes of steps moved 945 partitions.
- A node's main loop used 40% of a core, a fifth of that to apply entries. Pre-encoded producers keep to one partition, so a node had few client connections.
- The rows after a window's first took 118 ms. One machine received all 400,000.

A second run had 16 generators, a leader without other work, and the new shares of partitions and replicas, on other machines. So no change's own gain is known.

| | p50 | p99 | Worst window | Leader changes in the burst | Changes of steps | Events retried |
|---|---|---|---|---|---|---|
| First | 557 | 13,550 | 718 | 5 | 341 | 211 million |
| Second | 258 | 517 | 398 | 0 | 54 | 5 million |
| The second again, without a profiler | 214 | 296 | 197 | 0 | 34 | 6 million |

In the second run, the slowest 1% waited 650 ms for the acknowledgement. 72% of those went to nodes 17 and 33, which had no notable steal time and share a generator. Two generators had about 50%, so we suspect them again.
The mean window took 33 ms in the exchange, 60 for the result's commit, and 58 from its first row to its last. The first two are the maximum over 64 nodes: the median node had committed after 68 ms, and the last after 130.

## A backlog of many key groups

Ten views with 256 key groups and five windows a second got 20 s of input, on three nodes that shared four cores of a busy machine. One run each:

| Build | Caught up after | The main loop's largest cost |
|---|---|---|
| Each entry visits every merge | Not in 30 s, with the delay still rising | 39% in `removeMerges` |
| Only the merges of changed intervals; at most 512 result chunks in flight | 47 s | 35% in `pushToNewOwners`: a busy node counted as silent, and each change pushed the whole backlog again |
| Also at most 4,096 merges and pushes ahead of their turn | 25 s | 22% in summing staged bytes, which is now a counter |

The defect needs an overload. On six quiet cores the old build kept up (0 and 1.7 s), and so did the new one (2.0 s). While the host withheld CPU time and other clusters ran, the old one took 9.8 s and refused 12 requests,
and the new one took 35 and 24 s and refused none. Those conditions differed, so these runs show no gain. The fault simulations with little memory defer every merge that is ahead of its turn.

## Without CPU time

`bin/simulate scale --nodes N --workers 8N`, one run each on commit 2f92151: 200 batches/s per node, no faults, 4 s measured.
Batches have 3.5 events and windows 12 keys, so message counts and sequencer bytes carry over to real loads, but the bytes of chunks and
contributions do not. Nodes spend no CPU time. Cells are messages/s and kB/s sent.

| Nodes | 8 | 16 | 32 | 64 | 128 | 256, extrapolated |
|---|---|---|---|---|---|---|
| Sequencer entries/s | 169 | 199 | 217 | 237 | 247 | 250 |
| Chunks, mean node | 326, 77 | 355, 86 | 355, 89 | 357, 86 | 353, 86 | 355, 86 |
| Exchange, mean node | 49, 11 | 99, 18 | 190, 29 | 382, 53 | 762, 99 | 1,520, 190 |
| Consensus, mean node | 354, 42 | 238, 43 | 168, 43 | 131, 42 | 111, 42 | 100, 42 |
| Consensus, leader | 847, 241 | 968, 485 | 1,031, 983 | 1,097, 1,917 | 1,135, 3,867 | 1,150, 7,700 |
| Feed, leader | 1,183, 397 | 797, 456 | 1,303, 1,361 | 2,370, 4,428 | 3,465, 12,463 | 5,500, 39,000 |
| Feed, busiest sender | 1,183, 397 | 1,195, 678 | 1,955, 2,025 | 2,607, 4,843 | 4,203, 15,064 | 5,500, 39,000 |
| Snapshot after 12 s, kB | 224 | 464 | 908 | 1,803 | 3,596 | 7,200 |
| Worst window, ms | 22 | 30 | 31 | 78 | 203 | |

The run with 256 nodes had not ended after 30 minutes and 27 GB, because one thread applies every entry on every node.
Its column doubles what is linear, and takes the feed's fan-out of 22 from `EntryFeed`.

- The number of entries levels off, but their size is linear in the nodes. Every node applies every batch's descriptor: 51,000 a second
  and 1.8 MB/s at 256 nodes. Removing that needs producer state sharded by partition, with only each unit's totals sent to all.
- The feed's senders grow as N^1.5, to about 47 MB/s on the leader with Raft. A second level of relays would cut the fan-out to about 10.
- The exchange is six messages a second per pair of nodes. Fewer key groups than nodes for small views would bound it.
- The worst window grows from 64 nodes on, without any CPU cost in the model. The cause was not found.
