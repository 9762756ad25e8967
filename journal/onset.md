# The onset of a burst

**Problem.** On the reference cluster the window that ends 0.5 s into the ramp took 272 ms, against about 90 in the steady burst. It set the p99 of the first 10 s and,
because it also holds normal load, that of normal load. The report's phases are right: an event belongs to the second of its scheduled send.

**Method.** A throwaway trace of every launch, connection, task and stage in the routers, and each thread's run and wait time every 100 ms. Eight 4-core nodes,
twelve 8-core worker hosts, and only the first second of the reference ramp. The nodes are 20 s old, and so colder than in the reference run.

```sh
--workload fraud --base-rate 200000 --producers 250 --consumers-per-view 4 --seed 21 --lead 10 --ramp 0.8 --burst-rate 1320000 --hold 0.2 --tail 0.3
```

## Where the time goes

| ms after the ramp begins | |
|---|---|
| 130 to 250 | Launch: 85 until the rate is significant, 60 for the median of three samples, 45 of linger and commit |
| + 100 to 300 | The injected delay |
| + 125 to 230 | Until the worker is connected. On one core: JVM 70, management beans, sockets and the handshake 60 |
| + 85 | Plan and warm-up, of which the model's initializer takes 20. Without a warm-up 22, but then the first task takes 100 |
| + 48 | First task, of 10 ms |
| 250 to 400 | The resident executors are saturated |
| 516 | The window ends. The median node has its last task 70 later, and the slowest 190 to 300 |
| + 150 | Exchange, merge, commit and fetch, on saturated nodes |

The slowest node is the leader or one on a slow host. It has no idle time: the network takes a core, the event loops 0.6, and the compilers 0.5 to 0.9. The first worker takes
branches that C2 had compiled as uncommon traps, so the router's main paths are deoptimized and compiled again. Meanwhile each worker dialed seven borrowers: 85 handshakes and plans per node,
and seven plans per worker ahead of its first tasks.

## Changes

Each cell lists its runs, which alternated on one cluster. Four of these seven were cut off during the row check, so they have a trace but no report; the others were exact.

| | Last task after the window's end: mean node | Slowest of seven traced nodes | Nodes' C2, % of a core | Window |
|---|---|---|---|---|
| Before | 94 / 123 | 236 / 297 | 37 / 37 | 344 on another cluster |
| A third resident executor, borrowers after 400 ms, and the changes for cold workers | 100 / 91 | 236 / 172 | 29 / 38 | 284 / 267 |
| The same, and nodes with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 84 / 76 / 74 | 230 / 168 / 150 | 18 / 26 / 18 | 218 in the third |

The third executor raised the executors' CPU from 1.3 to 1.5 cores. It helps a typical node, but not a saturated one. In single runs that had too few launchers, the later
borrowers took a worker's first task from 75 to 41 ms. The changes of the second row were not timed one by one on equal clusters.


## Cold workers

A new worker runs `fraud` 2 to 3 times slower than a resident executor, but gzip and regular expressions 11 to 30 times. The router assumed 4. It now takes the ratio from the
warm-up, and a task that no free executor would finish in time is split for an idle cold worker.

The router in virtual time (`ColdWorkerTest`), with workers that start 30 times slower and are warm after 1 s. The worst window's last task, in ms, as median / worst of 100 seeds:

| Peak demand, with 2 resident cores | No workers | Before | Ratio from the warm-up | And pieces | **And the ratio of an idle worker decays** |
|---|---|---|---|---|---|
| 1.7 cores | 13 / 15 | 9 / 47 | 9 / 11 | 9 / 11 | 9 / 11 |
| 1.95 | 36 / 54 | 22 / 101 | 32 / 48 | 32 / 48 | 31 / 48 |
| 2.25 | 373 / 453 | 35 / 423 | 377 / 464 | 103 / 157 | 64 / 143 |
| 3.4 | 2,206 / 2,432 | 86 / 391 | 922 / 1,114 | 107 / 144 | 65 / 157 |

With the same seed, workers had added up to 56 ms, and now add at most 10. The right ratio alone starves the workers: none gets a task, so none is timed again.

Real processes, on ten cores of a machine whose load average was 25 to 45: three one-core nodes, three worker cores, `counts` with `by_network`, `by_browser`, gzip and nested events,
12,000 to 180,000 events/s for 15 s. Three seeds, in turn, all exact:

| ms | Burst p50 | Burst p99 |
|---|---|---|
| `--max-workers 0` | 112 / 282 / 368 | 1,140 / 1,895 / 849 |
| With workers | 121 / 113 / 137 | 381 / 328 / **1,202** |

The third seed was later with workers. Its last task had waited 590 ms on the resident executor of a starved node, unhedged, while a worker ran the next window.

## More workers than cores

With 400 forced workers, each 8-core host started 25 JVMs at once. In `31850b5` a router starts only as many as its share of the cores that the needed workers leave free, and at least a quarter of that share.
Two nodes, 16 forced workers with stragglers on five cores, 7,000 to 105,000 events/s, on the same machine and in turn: the burst p99 was 836 / 233 / 558 ms before, and 229 / 255 / 266 with all of the changes above.

Four sticky producers on three nodes, whose workers now lend themselves later, had a burst p99 of 103 / 142 / 106 before and 157 / 126 / 122 after, with no worker at normal load.

## On the reference cluster

One exact run each of `31850b5`, seed 21, with the trace, and **without a run of its parent on the same machines**:

| | p99, ms | Windows, ms |
|---|---|---|
| Ramp, 8 s at the peak | 521; normal load 350 | 325, 193, 273, 403, then about 120 |
| Step | | 1,017, 1,051, 780, 490 |
| Every worker killed | | 880, 1,048, 1,089, 557 |
| 400 forced workers with stragglers, 16 s | 4,080, with 349 refusals | 368, 597, then above 1,000 for 13 s, until all workers had started |

All miss their limits, and the last is four times the earlier 1,012. **The third resident executor and the bound on starts were therefore removed again.** We suspect that the bound spreads cold workers
over 12 s of the peak, and that the third executor takes CPU from saturated nodes, but did not separate them from the machines' speed. What remains was not run there by itself.

The engine-heavy plan on two 2-core nodes with `node.cores=1`, up to 255,000 events/s, had a p99 of 655 with workers and 4,952 without on one set of machines (and 616 with them again), and 246 with workers and
634 / 212 without on another. The sets differ more than the options do.

## What failed

- **JVM options for workers**, as medians of 15 interleaved starts on one busy core. The default had done 2,400 records after 344 to 369 ms. No relocation of the AOT cache: +16.
  No replay of the training: +43. Huge pages: +34. A 2 MB young generation: +15. Less C1 inlining: -5. Higher C1 thresholds: -10. C1 alone: -37. C1 takes 27% of a start's CPU, the kernel 20%, and the JVM's creation 10%.
- **Wrong guess:** that the resident executors lack only a third process. On the node that sets the delay, they lack a core.
- An earlier launch was not tried again. It could gain about 40 ms, and [costs false launches](scaler.md#detecting-a-rise).

## Decision

The three builds ran in turn on the same reference machines, once each, with `--lead 30 --hold 9`, and with `--lead 15 --hold 20` for 400 forced workers. All runs were exact.

| ms | First 10 s, p99 | Worst window | Nodes' CPU-seconds | 400 workers: p50 | p99 |
|---|---|---|---|---|---|
| Before (`cfe8712`) | 346 | 291 | 222 | 181 | 1,501 in the first 10 s, 1,482 in all |
| Speed from the warm-up, pieces and later borrowers (`58a2b09`) | 412 | 286 | 223 | 2,544 | 4,239 |
| The same, and nodes without uncommon traps | 302 | 205 | 224 | | |

**The changes for cold workers and borrowers were reverted**, with `ColdWorkerTest`; `58a2b09` has them. They gained nothing on the reference workload, and with 400 workers the delay stayed near 3 s
for the whole burst instead of 6 s. We suspect that a warm-up on a host with 25 starting JVMs measures the contention, so that workers get pieces too small to keep up. Virtual time has no such contention.

**The options against uncommon traps are now the nodes' default.** On `counts` at 800,000 events/s they cost about 5%: 1.88 / 1.87 / 1.94 CPU-seconds per million events
without them, and 2.17 / 1.92 / 1.98 with them, in turn.

## Surplus workers

**Problem.** With 400 forced workers, every host started all of its JVMs at once, and the routers spread their tasks evenly over them. Each start costs 0.35 to 0.5 CPU-seconds outside tasks,
half of it in C1. The bound of `31850b5` had never run without the prediction of cold workers, which was as late by itself.

**Changes.**

1. A router launches the workers that the demand needs at once, and forced ones beyond that on a quarter of its cores at a time. Without forcing it never launches more workers than it has cores.
2. A router with more workers than cores prefers the oldest ones that meet its target. The surplus gets tasks, in order of connection, only while those are busy.
3. It does not borrow while it has a cold, idle surplus worker.
4. A worker dials its borrowers after 50 ms of idleness. The earlier condition, an empty inbox, already held just after the plan was loaded, ahead of the first task.

The first three therefore hardly ever apply without `router.forced-workers`, and many of the 400 workers run few tasks or none.

**Reference cluster with 20 worker hosts (160 cores);** the earlier runs had 16. Four generators, 8 s of warm-up and 8 s of lead. One exact run per cell, on the same machines, the new build first.
The nodes' steal time was 5 to 8%.

| ms | Before (`59ca2d6`) | After |
|---|---|---|
| 400 forced workers with stragglers, 10 s at the peak: p50, p99 | 189, 1,140 | 150, **230** |
| Its worst window | 639 | **158** |
| Its workers, each second from the ramp's start | 186, 377, 381 | 74, 147, 230, 323, 371; later 398 |
| Step: the first two windows | 684, 284 | 600, 271; a second step in that run 424, 107 |
| Every worker killed, 4 s after the step | 712, 391 | 717, 289; the second time 530, 308 |

A generator fell 1,462 ms behind in the run with the p99 of 1,140, so the worst window is the fair comparison. **The step and the kill already met their limit before the changes.** The misses
above belong to `31850b5` and 16 hosts. Only the fourth change applies to them, and its gain is not outside the noise.

The measured build marked workers as surplus even where they did not outnumber the cores. `DelayTest` then had a window of 230 ms, against its limit of 200, under packet loss at the leader.
We did not trace that window. No gain was known for that case, so the condition was added; it always holds during a burst of 400 workers on 160 cores.

**One machine**, shared with other work and with up to 30% steal time: three one-core nodes, seven worker cores, 9,000 to 135,000 events/s. Builds ran in turn, and all runs were exact.

| 18 forced workers with stragglers | Burst p99, ms |
|---|---|
| Prototype: no change | 678 / 829 |
| Changes 1 and 4 | 709 / 757 |
| And 2 | 518 / 388 |
| And 3 | 387 / 263 |

| ms | Before | After |
|---|---|---|
| 18 forced workers: burst p99 | 869 / 624 / 770 | **1,829** / 613 / 606 |
| Two steps and two kills: worst window | 1,348 / 540 / 900 | 950 / 706 / 744 |
| Four sticky producers: burst p99 | 313 / 809 / 299 | 321 / 330 / 283 |

The machine's load moved these figures more than the builds did. We did not find the cause of the 1,829.

A trace on 3 nodes and 7 worker hosts, at 1.125 million events/s, showed where a step's time goes. Workers deliver the input rate about 0.8 s after the launch. The hosts are then 90% busy, steal time included,
and process 1.4 times the input, at 22 to 25 µs per record. The prototype of changes 1, 2 and 4 had a p99 of 306 there with 140 workers. Three other runs timed out during the row check and have no figures.

**Not kept.** One worker on one core; each figure is the mean of six medians of nine interleaved starts.

| Option | 12,000 records done, ms | CPU outside tasks, ms | µs per record after 43,000 |
|---|---|---|---|
| None | 858 | 504 | 26.0 |
| Tier 3 thresholds 5 to 10 times higher | 771 | 370 | 27.8 |
| `-XX:Tier0InvokeNotifyFreqLog=9` | 815 | 471 | 27.1 |
| That, huge pages and a 4 MB young generation | 843 | 493 | 26.5 |

- All four had used the same CPU time, within 3%, after 58,000 records: what compiles later runs slower while the backlog drains.
- **Wrong guess:** that tier 3 code slows a new worker. With the trained profiles, 481 compilations were at tier 2 and 70 at tier 3.
- The watchdog's first `ThreadInfo` of a parked thread generates classes, over 25 ms of one class loading log. Avoiding that call saved no measurable CPU time (407 against 414 ms), so it was removed after the cluster runs.
- Sparing the resident executors as soon as six workers are ready: in its one unchecked run, four windows after the kill committed more than 500 ms late, against one without it.
