# Where the time goes

## Question for separate machines

One machine reproduces the flapping of a slow node, but only a third of the p99 that separate machines show at 3 million events/s.
It cannot run that rate, and it has neither their steal time nor their network. So the reference cluster must answer:

1. Which stage and which machine hold the slowest 1% of events, and how much of it is the generator's own lag?
2. While a window is pending, are the machines computing, sending, writing or waiting?
3. How long and how frequent are the stalls, so that `benchmarks/run --stalls` can imitate them?

## Method

The reference cluster, taken as it came: 8 nodes of 4 cores, 16 worker hosts, 6 generators and a subscriber of 8 cores, all AMD EPYC virtual machines with a round trip of 2 ms.
The build is 0.6.0 with the timeline and the new load report (`3ff5226b`, and `05ca9d98` to `ecdd7477`). One run per column, and every row was exact. Times are in ms.

```sh
benchmarks/multi-machine ... --nodes 8 --worker-hosts 16 --producers 250 --consumers-per-view 4 \
  --workload fraud --base-rate 200000 --warm-up 15 --lead 15 --hold 60 --tail 8
benchmarks/usage-report subscriber/run.json */run.usage.json.gz
```

## The main job: `fraud`, 200,000 to 3 million events/s for 60 s

**p50 127 and p99 269, against limits of 41 and 51.** The first 10 s had a p99 of 314. Node 6 lost 57% of its time to its host, and node 5 lost 7%.

| Phase | Limit | Mean event | Slowest 1% | Nodes done in the median window: half, 90%, last | In the worst window | Why the last was last |
|---|---|---|---|---|---|---|
| Generator's lag | 0 | 0 | 0 | | | At most 14, with its machines 42% busy |
| Send to acknowledgement | 17; 27 for the slowest | 36 | 98 | | | Slower machines: nodes 6 and 5 caused 39% and 20% |
| Closing entry | 4 | 8 | 25 | 3, 4, 8 | 4, 4, 67 | A slower machine: node 6 was last in half of the windows |
| Failover | 0 | 8 | 15 | | | Waiting for node 6 before its work was hedged |
| Last tasks and split | 3 | 20 | 73 | 7, 13, 24 | 85, 150, 208 | Node 6 in 43% of the windows. In the worst one, all nodes waited for workers to start |
| Exchange | 1 | 5 | 10 | 31, 37, 38 | 215, 226, 226 | Waiting for others: every owner needs the slowest node's contribution |
| Merge and encoding | 2 | 18 | 17 | 38, 46, 50 | 223, 227, 227 | More work: one thread per owner sorts and encodes its share of 117,000 rows |
| Result's copies and commit | 4 | 26 | 49 | 60, 67, 73 | 248, 253, 258 | Two syncs in series, and a slower machine: node 5 caused 72% of the slowest 1% |
| Commit to first row | 2 | 14 | 9 | | | Includes about 4 that belong to the closing entry, see below |
| First to last row | 8 | 7 | 6 | | | The consumers' decoding |
| **Sum** | **41; 51** | **140** | **302** | | | |

The long tail from 90% of the nodes to the last is 11 ms at the split, and 6 at the commit. Node times count from the window's end.

| Percent of CPU time | Computing | Kernel and sending | Waiting for disk | Idle | Stolen |
|---|---|---|---|---|---|
| Nodes, until 90% have committed (67 ms) | 20 | 30 | 4 | 37 | 9 |
| Nodes, all the time | 13 | 26 | 3 | 50 | 8 |
| Worker hosts, in those 67 ms | 26 | 2 | 0 | 71 | 0 |
| Worker hosts, all the time | 48 | 2 | 0 | 49 | 0 |

A node sends 85 MB/s, and its disk is busy for a quarter of the time. Of its four cores, the network's tunnel takes 0.7, kernel threads 0.2, the main loop 0.25, Kafka requests 0.09 and merging 0.04.
The idle time is spent waiting for the slowest contribution (7 to 31 ms after the close) and for the result's two syncs (38 to 60 ms).

**The machines mostly wait.** So the next work is coordination, and not CPU per event: steps in series first (merge, commit and delivery are 50 ms above their limit in every window),
then the slow node, whose share of the work changed again and again, then the onset.

### How the limit is counted

A message takes 1 ms, and a sync 1 ms. Whatever can overlap does.

| Phase | Counted as |
|---|---|
| Acknowledgement | The producer's linger of 20 ms, which is 10 for the mean event. Then producer to node, node to replicas and leader, leader to voters, a sync, and the three messages back |
| Closing entry | Leader to voters, a sync, back, and on to the nodes |
| Last tasks | A round trip and one batch of 240 events at 17 µs, of which 3 ms overlap the closing entry |
| Merge | 117,000 rows at 0.5 µs on 32 cores |
| Result | Owner to leader and replicas, leader to voters, a sync, and back |
| Delivery | Leader to serving node to subscriber, and 117,000 rows at 0.3 µs on four consumers |

## Pushing it

| Run | p50 | p99 | Worst window | What held the slowest 1% |
|---|---|---|---|---|
| A step with no ramp, 30 s | 108 | 493 | 440 | Last tasks, 349: all nodes waited for their first workers, half of them for 285. One window of 30 is 3% of the events |
| 85 s with the three faults below | 121 | 624 | 590 | Acknowledgements, 333, and last tasks, 324 |
| The leader stalled for 5 s | | | 453 | Failover. Its producers' acknowledgement p99 was 919 to 1,171 for four seconds: they wait for their request timeout, and seem to return to the stalled node |
| The leader killed | | | 325 | Last tasks |
| All workers killed | | | 590 | Last tasks, on every node |
| `counts`, pre-encoded, 6 million/s, 25 s | 145 | 202 | 152 | Rows, 76, and acknowledgements, 60. Nodes were 42% idle |
| The same at 10 million/s, 14 s | 2,525 | 6,320 | 1,022 | Acknowledgements, 5,685. Only 7.7 million/s were accepted |

At 10 million/s, three nodes were 80 to 88% busy, while three others were 42 to 63% idle: overloaded nodes count as slow, and their producers overload the rest.
Only 12 workers started, although the hosts were idle, and nothing was refused: the producers were held by late acknowledgements. So balance, and not capacity, ends the throughput.

## What the stalls look like

Steal time follows the load: node 6 had none for the first 40 s, and 53 to 60% at the peak. It consists of many short stalls of single CPUs.
In the 60 s of the peak, its four CPUs had 1,747 steps of steal time from 20 ms, 45 from 50 ms and one from 100 ms. A 10 ms timer there fired 0.6 ms late at the median, 19 at the p99 and 97 at most.
At 17% steal time, the p99 was 4 ms and the maximum 16. `benchmarks/run --stalls` stops whole nodes for a mean of 55 ms at its worst share, so it is harsher than these machines.

## Wrong guesses

- We expected the p99 of 715 to 1,028 that 0.6.0 had shown in earlier runs, and got 269 with a worse node. Those runs had five generators, which lagged by up to 1,092 ms; these had six, without steal time.
  The generator's own lag was then probably a large part, but this run cannot prove it. The report now separates it.
- The closing entry first seemed to take 0 ms, even on a stalled node. A node estimated the cluster's time from the latest entry, which hid that entry's delay. It now uses the fastest recent entry.
  That estimate is still low by the fastest commit, so about 4 ms move from the closing entry to the delivery.
- The maximum over all nodes is not the critical path: a hedged node finishes late and delays nothing. So each result carries the steps of its last contribution.
- The kernel had no `netem`. A netfilter queue with a delayed verdict gives a round trip of 2.2 ms (p99 2.4), and carries 590 MB/s on one connection. It also delays a node's resident executor, which separate machines do not.

## Second question for separate machines

Do stages, measured memory and parallel encoding keep or lower the delay at full size? And does the [wait after a relapse](flapping-nodes.md) gain anything under real steal time, which one machine does not reproduce?

## The second table: busy machines

A new reference cluster, two hours later. Every node had steal time, the worst one 45 / 42 / 56%, and the generators 9 to 17%. The new build is `dcda4115` with the first form of the [parallel encoding](result-path.md).
It alternated with 0.6.0, with `--warm-up 15 --lead 8 --hold 60 --tail 2`. Every row was exact.

| | New build | 0.6.0 |
|---|---|---|
| Burst p50 | 295 / 279 / 286 | 359 / 328 / 232 |
| Burst p99 | 1,251 / 798 / 964 | 1,606 / 1,562 / 634 |
| p99 of its first 10 s | 1,489 / 973 / 1,217 | 976 / 1,180 / 758 |
| Worst window | 1,070 / 692 / 739 | 1,520 / 1,415 / 529 |
| Generator's worst lag | 528 / 196 / 155 | 206 / 1,146 / 437 |
| Nodes' CPU-seconds | 395 / 406 / 410 | 396 / 402 / 381 |

The ranges overlap, so this shows neither a gain nor a loss. The first 10 s had a higher p99 in two pairs of three, which the work on the onset should check. There was no time to run the wait after a relapse.

| Phase | Limit | Mean event | Slowest 1% | Second run's median window: half, 90%, last |
|---|---|---|---|---|
| Generator's lag | 0 | 5 / 1 / 2 | 1 / 4 / 3 | |
| Send to acknowledgement | 17; 27 | 72 / 60 / 69 | 332 / 190 / 358 | |
| Closing entry | 4 | 19 / 15 / 15 | 22 / 11 / 27 | 7, 12, 16 |
| Failover | 0 | 7 / 1 / 8 | 0 / 0 / 178 | |
| **Last tasks and split** | 3 | 113 / 86 / 121 | **747 / 420 / 383** | 28, 52, 78 |
| Exchange | 1 | 15 / 11 / 11 | 11 / 15 / 6 | 89, 102, 111 |
| Merge and encoding | 2 | 19 / 16 / 17 | 20 / 32 / 17 | 95, 106, 108 |
| Result's copies and commit | 4 | 62 / 62 / 54 | 186 / 147 / 71 | 137, 150, 169 |
| Commit to last row | 10 | 59 / 57 / 42 | 57 / 57 / 47 | |

Until 90% had committed, nodes computed for 21 to 23% of their CPU time, spent 27 to 28% in the kernel, waited 3% for disks, idled 31 to 35% and lost 13 to 18%. Worker hosts idled 34 to 41%.
The last were last because their machines were slower: two nodes caused nearly all of the slowest events' last tasks in each run. Shares of the work changed 52 / 30 / 57 times.

This corrects a guess above: **the generator is not the cause** of a p99 near 1,000. Its lag is at most 4 ms of the slowest events. On busy machines the order of the work is
the last tasks of a starved node and of the onset, then its acknowledgements, and then the steps in series, which every starved wake-up lengthens.

On one 32-core machine (`benchmarks/run --warm-up 15 --lead 10 --hold 20 --tail 2`, in turn), `00e4d363` had a burst p99 of 178 / 334 / 170 against 665 / 233 / 376 for 0.6.0, which followed the host's steal time on both sides.
Its p50 at normal load was 74 / 77 / 65 against 62 / 63 / 69, and its nodes used 8.5 / 9.0 / 8.2 CPU-seconds per million events against 8.1 in each run. Both may be a small cost of stages and measured memory.

## Third question for separate machines

Starved nodes now lose work by the lateness of their timers, and the steps in series are shorter. Both gain in the simulator and under injected stalls, which have neither real steal time nor the full rate.
Does the burst's p99 fall below 500 ms on machines as they come, and which phase holds the slowest events then?
After the first answers, the same question stands for the changes to the onset: does a step, or the death of the leader or of all workers, stay below 500 ms when workers start on hosts of their own?

## The third table: after the work on slow nodes, tasks and the steps in series

Three reference clusters, taken as they came, with `--warm-up 20 --lead 10 --hold 60 --tail 2`. "Before" is `bbaee236`. Runs are in their order, and every row was exact.
Steal time changes from run to run on the same machines, so no pair had equal conditions.

| Cluster | Build | Steal time of the four worst nodes | p50 | p99 | First 10 s | Worst window | Acknowledgement p99 | Slowest 1%: acknowledgement, last tasks, result commit |
|---|---|---|---|---|---|---|---|---|
| 1 | `79b02bac`, before the changes to tasks | 14, 10, 8, 4 | 187 | 405 | 442 | 314 | 135 | 243, 139, 60 |
| 1 | Before | 41, 32, 11, 4 | 222 | 498 | 507 | 370 | 216 | 257, 95, 118 |
| 2 | `f08c01df` | 26, 9, 5, 3 | 154 | 372 | 709 | 668 | 172 | 89, 58, 82 |
| 2 | Before | 36, 34, 30, 6 | 377 | 1,372 | 1,099 | 1,208 | 578 | 472, 358, 536 |
| 3 | `5aa1b5a0` | 42, 30, 18, 16 | 231 | 1,079 | 1,246 | 463 | 788 | 952, 167, 69 |
| 3 | Before | 37, 23, 17, 8 | 292 | 640 | 580 | 560 | 195 | 181, 201, 127 |
| 3 | `fd0a4ad1` | 39, 23, 14, 14 | 203 | 808 | 480 | 701 | 255 | 218, 411, 138 |
| 3 | `fd0a4ad1` | 42, 36, 35, 19 | 484 | 1,972 | 1,958 | 840 | 1,376 | 1,496, 388, 89 |

**The median fell in all three adjacent pairs, and the p99 is not shown to have fallen.** At normal load the p50 was 94 to 134, against 147 to 159.
With four or five starved nodes, acknowledgements were later than in any run of the earlier build, whose worst p99 was 578. That may be a regression, for which there were three suspects, [tested later](proportional-shares.md):

1. Only two of eight nodes can be without work. In the third cluster's first run, nodes 0, 2 and 7 exchanged those two positions seven times during the load, and each exchange gave a starved node all its work at once.
2. Late input now costs a node one step per second, and cost all its work before. In that run, node 5 had late acknowledgements and kept its full share.
3. The limit on the hedge timeout sends more copies, and the announcements of lost partitions cause more retries. Both add load to nodes that are saturated.

A loaded node needs 2.2 of its 4 cores, and 2.6 when two others are without work. So with 35% steal time it is saturated, and shares in proportion to capacity, or less CPU per byte, must replace sparing whole nodes.

| A step, and three faults at the peak | Steal time | Step | Workers killed | Leader stalled | Leader killed | p50 | p99 |
|---|---|---|---|---|---|---|---|
| Cluster 2, `f08c01df` | 38, 6, 4, 2 | 1,017 | 767 | 782 | 540 | 134 | 830 |
| Cluster 3, `5aa1b5a0` | 28, 26, 17, 5 | 953 | 685 | 1,228 | 837 | 197 | 1,274 |
| Cluster 3, before | 59, 32, 14, 12 | 819 | 889 | 1,286 | 538 | 371 | 1,399 |

All of these windows of the new build waited for [last tasks](last-tasks.md), and **no gain is shown** in any of the four. At 10 million pre-encoded `counts` events/s, 8.4 million were accepted, with an acknowledgement p99 of 6.6 s on one node.
One further run failed at its start, because an option was given twice.

Appending the closing entry on the exact millisecond (`9370ef43`) was reverted. With it, two cases of `SlowNodeTest` exceeded their limits: a commit gap of 52 ms against 50, and 9 changes of the leader against 6.
A shift of less than a millisecond should not do that, so those limits probably hold only for some random schedules, as [a run over many seeds](bugs/lossy-link-seeds.md) confirmed.
`RepeatedWorkTest` also failed with that commit, and without a stall: a node's random restart took 13.6 s, so the last event fell into a minute that ended after the run's limit of 40 s.

## Fourth question for separate machines

The third table leaves a possible regression of the acknowledgements, and one machine has neither real steal time nor a node's full rate.

1. Does moving work from starved nodes shorten or lengthen the tail there? A `log.node-timeout-ms` of 5,000 almost turns it off.
2. On which threads, methods and connections does a node spend its 2.2 cores and 85 MB/s?
3. What do the leader's health signals show when four or five nodes are starved? Steal time cannot be ordered, so real-time processes take those shares of the nodes' CPUs.
4. What limits 64 nodes at 24 million events/s? One machine has neither the cores nor the memory for them.
5. Do the changes that follow from these answers hold a step, the faults and `sellers` at the full rate, where workers start on hosts of their own?
6. With all of them, is the p99 of the main job below 500 ms in each of three runs, and below that of 0.6.0 on the same machines?

## The fourth table: against 0.6.0

One reference cluster, taken as it came. `89eb53a9` alternated with `dbf29439`, and ran first. Every row was exact.

| | 0.6.0 | `dbf29439` |
|---|---|---|
| Steal time of the two worst nodes, % | 44, 4 / 16, 15 / 43, 5 | 13, 9 / 16, 15 / 5, 1 |
| p50 | 189 / 236 / 222 | 117 / 167 / 151 |
| p99 | 501 / 416 / 453 | 223 / 278 / 277 |
| p99 of the first 10 s | 598 / 477 / 512 | 188 / 381 / 305 |
| Worst window | 413 / 327 / 389 | 174 / 344 / 252 |
| Acknowledgement p99 | 159 / 141 / 146 | 91 / 102 / 87 |
| Nodes' CPU-seconds | 434 / 490 / 455 | 448 / 499 / 478 |

**All three runs are below 500 ms, and below each run of 0.6.0.** Only the second pair had equal steal time, and it gained a third. In the other two, 0.6.0 met a much worse node, so they overstate the gain.
None had the four or five starved nodes of the third table. The goal of 150 is missed, and the nodes use 2 to 5% more CPU time.

The mean event now spends 41 to 53 ms until its acknowledgement, 30 to 43 in the result's copies and commit, 13 to 16 in the merge, 8 to 16 in the exchange and 16 to 37 in the delivery and its rows. So the result's commit is furthest from its floor.

### The runs that led there

One run each, on other clusters unless the row says so. The other journal files have the changes: [shares](proportional-shares.md), [workers](worker-threads.md), [recomputation](recomputation.md), [traffic](node-traffic.md) and [scale](scale-simulation.md).

| Build | Case | Worst steal time | p50 | p99 | Finding |
|---|---|---|---|---|---|
| `5b6741dd` | The main job | 30; 18 | 205; 168 | 778; 250 | In the first, a node without steal time also lost its work, so six nodes carried the onset |
| `bbaee236` | The same | 5 | 181 | 322 | |
| `5b6741dd` | `log.node-timeout-ms=5000` | 4 | 142 | 188 | Quiet machines, so it says nothing about moving work |
| `5b6741dd` | Five nodes starved by `--steal`; the same with that timeout | 4 | 3,676; 599 | 10,240; 1,492 | The moves caused the collapse, and the lack of CPU time the rest |
| `5b6741dd` | A step, workers killed, leader stalled, leader killed | 26 | 184 | 1,011 | Worst windows of 905, 900, 504 and 957 |
| `dbf29439` | The same, on the fourth table's cluster | 35 | 153 | 756 | 482, 700, 304 and 225 |
| With the first shared JVM | A step and four faults | 12 | 307 | 8,462 | The leader's kill followed its stall by 11 s, and producers fell 8 s behind |
| With the new shares | The same | 4 | | | **Not exact**: 255 stored events were reported to their producer as perhaps stored. `2c1c1649` fixes the inferred cause, and two later runs with those faults were exact |
| `b535f6ca` | `sellers` at 3 million/s, workers and the leader killed | 17 | 960 | 10,265 | Nodes were 13 to 21% idle, while resident executors took half a core of each. One merge took 4.8 s after the kill, for an unknown reason |
| `b535f6ca` | `counts` at 10 million/s | 9 | 2,080 | 5,714 | 8.8 million were accepted, with all nodes equally busy |

### Wrong guesses

- A long `log.node-timeout-ms` does not turn the moves off: two starved nodes still lost most of their work.
- The p99 at normal load seemed to have regressed. Much of that was the events of the last normal second, whose window is the burst's first.
- We expected one JVM per host to shorten the onset by itself. It gained nothing until the saturated routers fed their ready workers.

## Fifth question for separate machines

1. Where do a result's copies, commit and delivery lose their 45 ms, when the round trip is 2 ms and a sync takes under 1? Loopback has neither the tunnel nor a congestion control that paces.
2. What does a node of 4 cores spend on `sellers` near its capacity? One machine gives a node one core and a fifth of that rate.
3. Do the changes that follow hold the main job's limits: in three bursts beside 0.6.0, after a step and faults, and for 300 s?
4. Do 9, and then 18, nodes of 8 cores hold all views of `fraud` and `sellers` at 333,000 events/s each, and what is late when the leader's zone is lost? One machine carries a tenth of the full rate.

## The fifth table: the end of 0.7.0

The first two questions are answered in [replica-path.md](replica-path.md) and [sellers-delay.md](sellers-delay.md), and the fourth in [harder-target.md](harder-target.md).
For the third, `89eb53a9` alternated with `648c351e` on one reference cluster, and ran first. The harder target ran at the same time on other machines of the same pool. Every row was exact.

| | 0.6.0 | `648c351e` |
|---|---|---|
| Steal time of the two worst nodes, % | Not recorded by its scripts | 3, 2 / 13, 5 / 1, 1 |
| p50 | 212 / 158 / 163 | 134 / 157 / 131 |
| p99 | 1,089 / 296 / 366 | 217 / 317 / 187 |
| p99 of the first 10 s | 1,263 / 345 / 403 | 281 / 219 / 194 |
| Worst window | 855 / 316 / 320 | 438 / 275 / 141 |
| Acknowledgement p99 | 302 / 77 / 82 | 79 / 85 / 66 |
| Nodes' CPU-seconds | 476 / 471 / 474 | 526 / 511 / 504 |

The onset is faster in all three pairs. The whole burst is faster in two, and **slower in the second**, in which one node had 13% steal time. The first run of 0.6.0 was also the first on new machines, whose memory is slow at its first touch, so that pair overstates the gain.
**The goal of 150 is missed, and the nodes use 6 to 10% more CPU time.** These machines were quiet, so the runs say nothing about starved nodes.

The mean event spends 41 to 45 ms until its acknowledgement, 25 to 31 in the result's copies and commit, 13 to 15 in the merge, 7 to 11 in the exchange, and 26 to 42 in the delivery and its rows.
The delivery is now as long as the commit, and nothing was changed there. The acknowledgement includes the producer's own linger of up to 20 ms.

One burst of 300 s on the same machines had a p50 of 122 and a p99 of 173, so the first minute is the slowest. A first attempt failed at its start, again because an option was given twice.

A step with three faults gave 625 for the step, 547 for the killed workers, 289 for the stalled leader and 411 for the killed one, and a p99 of 602. Two runs of experimental builds with 16 kills of all workers each had 430 to 611 and 429 to 759 for the first window after a kill, and 655 and 631 for the step.
A step has no earlier second in which workers could start, so its first window holds the injected start delay of up to 300 ms, the JVM's start and the cold model.
