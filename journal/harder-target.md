# The harder target

240,000 to 6 million events/s for 300 s with all ten views of `fraud` and `sellers`, on 18 nodes of 8 cores in three zones, with at most 400 workers and 10,000 keyed subscribers. The p99 must stay below 500 ms.
Then the leader's zone is lost at the peak: nothing may be lost, and no window may be later than 2 s.

## Question for separate machines

One machine has neither the cores for this rate, nor a node's real heap, nor zones whose CPUs go with them. So a cluster must answer, at half the size first:

1. Do the nodes hold 333,000 events/s each, and half as much again after the loss?
2. What delays the windows after the loss: the election, recomputation, the start of workers, new standbys' loads, the repair or the subscribers that resume?

```sh
benchmarks/multi-machine ... --nodes 9 --worker-hosts 24 --zones 3 --workload all --base-rate 120000 --burst-rate 3000000 \
  --producers 126 --consumers-per-view 3 --keyed-subscribers 5000 --set router.max-workers=200 \
  --warm-up 30 --lead 10 --hold 75 --tail 2 --fault 85:kill-zone:leader
```

All machines are AMD EPYC virtual machines with 8 cores and 32 GiB. Seven generate, and one subscribes. The fault is SIGKILL, so connections are reset; [a silent zone](zones.md) takes longer.

## The first run, at half the size

`b98daa376`, with only 15 worker hosts, and a profiler that attached during the burst. Every row was exact. Times are in ms.

| | p50 | p99 | Worst window | Acknowledgement p99 |
|---|---|---|---|---|
| First 10 s | 273 | 417 | 353 | 146 |
| Until the loss, 45 s | 245 | 1,020 | 904 | 172 |
| After it | 10,224 | 22,446 | 7,081 | 17,990 |

The election took 100 ms, and all three nodes were fenced at once. Then the cluster collapsed, although its worker hosts were 63% idle and its nodes 30%.

### The heap grew inside pauses

In the next 5 s, the new leader spent most of its time with one core in the kernel, in a collector thread, and all others idle. The other nodes did so less often.
A node started with a heap of 1,280 MiB, and the standbys' loads, the recomputation and the backlog needed more. `AlwaysPreTouch` touches new regions inside the pause, 115 MB at a time.
Populating 1 GiB of huge pages took 3.3 and 4.2 s on such a machine, so each step stops a node for about 450 ms. Its peers then hedge its work, which needs more memory everywhere.

A program that allocates 400 MB/s and then retains 1.2 GB in 4 s, with a node's options, on a busy machine:

| | Longest pause, two runs |
|---|---|
| `AlwaysPreTouch` | 576; 27, probably on the pages that the previous run had just freed |
| Without it | 506; 482 |
| Background threads populate each new part | 229; 300 |
| **Those, and an initial heap of 3 GiB** | 30; 57 |

Background threads alone only halve the pause, because G1 grows the heap when a collection is already copying into it. So a node now starts with an eighth of the memory, up to 4 GiB, and the threads keep that from delaying its start.

| Rejected | Why |
|---|---|
| A fifth of the memory, without a limit | Each node that someone starts by hand on a large machine would take 25 GiB |
| A large heap that is populated just ahead of its use | Garbage fills it before the first marking cycle, so an ordinary burst would pay for the page faults |
| A higher `MinHeapFreeRatio` | G1 moves the young generation into the new regions at once, in the burst |
| `InitialRAMPercentage` with `MinHeapSize` | The JVM does not start in a container of 2 GiB |

A new standby's load now also waits until the step of the failure is published. It took 0.5 to 0.7 cores of each node in the first 2 s. Waiting a fixed 4 s failed the test of owners that fail in turn. Its own gain is not measured.

### Too few worker hosts

An event costs 26 µs with all views, so 3 million a second need 78 cores, and the ten surviving hosts had 80. The backlog could not drain. The full size needs about 48 hosts, which is what 400 workers can use.
Once a job was 1.5 s late, the model also got [a scan of its own](scan-separation.md), which raised what a node sends to 145 MB/s.

## The second run, at half the size

`94206c68`, with the larger heap, the postponed loads, [excerpts](#the-merge-of-48-s), 24 worker hosts and no profiler. Those changed together, so none has a gain of its own here. Four nodes had 9 to 22% steal time. Every row was exact.

| | p50 | p99 | Worst window | Acknowledgement p99 |
|---|---|---|---|---|
| First 10 s | 242 | 554 | 477 | 147 |
| Until the loss, 45 s | 250 | 529 | 477 | 130 |
| After it | 307 | 1,255 | 1,028 | 299 |

**The loss stays below 2 s.** Its windows took 1,028, 986, 999, 763, 526 and 312, and mostly waited for last tasks, on 16 hosts that were about 80% busy. No collection paused for over 60 ms after it.
The repair, which starts 10 s later, shows in no window beyond 325. The 1,667 subscribers of the zone resumed, and the last subscriber had a window after at most 1,201.

**The p99 misses 500** in this short burst, because of two windows at the onset. In one, `bestsellers` joined 50 new keys for 204 ms: each goes through the table's segments in series. Asking all segments at once is not built.

The full run has five times the state per node. So afterwards the new standbys of a node were put on one thread, and a cold reader prefetches up to 512 small chunks instead of 48. Neither is measured by itself.

## The full run

`648c351e` on 18 nodes with `-Xms8g`, 48 worker hosts, 14 generators with 252 producers, and one subscriber with four consumers per view. 600 s of normal load came first, and the zone was lost after 303 s of the burst.
**All 2.13 billion events and 139 million rows were exact, and nothing was refused. Both limits of delay are missed.**

| | p50 | p99 | Worst window | Acknowledgement p99 | Keyed subscribers' p99 after the window's end |
|---|---|---|---|---|---|
| First 10 s | 519 | 859 | 713 | 158 | 522 |
| Until the loss | 295 | **733** | 778 | 143 | 586 |
| After it | 791 | 2,361 | **2,298** | 615 | 1,810 |

There were at most 322 workers. Nodes were half idle before the loss, with the main loop at half a core, and 16 to 22% idle in the 5 s after it. After the start, no collection paused for over 71 ms.

**Until the loss,** six views had a p99 of 424 to 486. Those of `show_audience`, `bestsellers`, `seller_totals` and `product_stats` were 515, 564, 690 and 727.
The slowest 1% spent 432 ms between a view's first and last row, of 237,000 in a window. For `product_stats` that time had a median of 141 in the first 38 s, while the subscriber's machine had 11% steal time, and of 61 to 69 afterwards.
Those 38 s have 13 of the 19 windows above 500. The run does not tell that machine, which also served 10,000 streams, from the nodes that served it.

**After the loss,** one window was above 2 s, and only in `bestsellers`. The other views had it after 1,273 to 1,592. Its recomputation took 800, and then the merge of the new ranking node 934, probably in its first join, whose rounds are in series.
The next windows took 1,592, 1,783, 1,560, 1,225 and 1,221. From 12 s after the loss, when the repair ran, four more took 1,004 to 1,146.

Not tried, in the order of their expected gain:

1. Ask all segments for a key at once, instead of one after another.
2. Put the keyed subscribers on another machine than the Kafka consumers.
3. Slow the repair while windows are late.

## The merge of 4.8 s

An [earlier run](where-the-time-goes.md) of `sellers` had three windows of `bestsellers` that were 1.3 to 2.9 s later than all other views. Each followed a change of the ranking node, and the one timeline that was recorded puts 2.9 s in that node's merge.
The view joins its 100 rows with a million products. Those keys lie in nearly every chunk of the table, so a node with a cold cache fetched about 100 MB, 8 MiB at a time. A large compaction has the same effect without any fault.

| Option | Verdict |
|---|---|
| Join from a mirror | Every node would hold the joined columns of a table of any size, for 100 rows |
| Keep a standby's cache warm | The substitute of a ranker is any node, and compactions remain |
| Smaller chunks | Eight times as many in the sequencer's state, and still 38 MB |
| **Ask a replica of the chunk for the keys, and cache that excerpt** | Chosen. The replicas read their own disks in parallel. A chunk of which more than 64 keys are needed is still fetched |

## The oracle

The full run has 1.95 billion events. Scoring them takes 34,000 core-seconds, which all machines share, also those of the lost zone. The views of `sellers` need each event in one process, which did most of that on one thread.
Now each second is reduced on a thread of its own to 9 bytes per event, the viewers of a show are divided among 64 shards, and the shared addresses slide instead of being grouped again.
That takes 3.5 to 4 core-seconds for a second of the peak, and 7.6 GB once the minute of `show_audience` is full. The earlier oracle was not timed at this rate.
The second run's check took 68 s. Its helpers had finished after 28, so the one process that compares the rows is the limit, at half of its cores.

## Wrong guesses

- We took the slow merge for a load of running state, because only a long view had it. The counters showed one reload in the whole run.
- After the second run we left the join's rounds in series, because they cost at most 200 ms there. With 18 key groups and a cold cache, they probably decided the full run's worst window.
- We sized the first run for 19 µs per event.
