# Compiler and collector of a node that has one core

Three nodes pinned to three cores were seconds late on a load that should be easy: `counts`, 3,000 to
45,000 events/s for 14 s, six producers, reshaping off, starting 3 s after `ready`. The first guess was
the collector, since G1 paused for up to 125 ms. Changing it did not help. CPU time by thread showed the
cause: the compiler threads had used 9 of a node's 21 CPU-seconds since its start, while the resident
executor, at a lower priority, waited for the core.

The machine was a shared AMD EPYC with other work on the same cores (load average 25 to 50 on 32), so the
delays compare options and say nothing about the product. Every run was exact. One entry per run:

| Options | Nodes' CPU-seconds during the load | p99 delay, ms | Longest safepoint, ms |
|---|---|---|---|
| G1 | 33.9, 35.9, 35.4, 33.3, 35.7 | 1,144, 2,886, 2,071, 1,534, 2,826 | 125, 76, 80, 78, 72 |
| ZGC | 35.2, 34.4, 35.9 | 2,337, 2,163, 4,338 | 11, 17, 15 |
| G1, C2 only for the engine and cryptography | 30.1 | 258 | 93 |
| G1, C1 only | 23.3, 25.7 | 159, 237 | 89, 55 |
| G1, C1 only, `-Xms1g` | 25.8 | 323 | 47 |
| ZGC, C1 only | 24.6 | 380 | 9 |

With C1 alone, compiling took 1.5 s per node, and the main loop used no more CPU than before (4.2 and
4.7 s against 4.4 and 4.7 s): its time is in system calls and copies, and in this short run much of its
code was still being profiled for C2.

First chosen: `cluster start` gives C1 alone to nodes with less than two cores each. Larger nodes, and
`spillway node`, keep C2. Not measured: what C1 costs such a node after many minutes, or at rates where
merging dominates; the third row is the fallback for that, and
later became the choice ([cpu-per-event.md](cpu-per-event.md)). ZGC cut the pauses at the same CPU time and
twice the resident memory (530 against 260 MB), but showed no gain in delay here.

An earlier comparison at 225,000 events/s overloaded the three cores with every collector (p99 24 to
29 s) and showed only the longest pauses: Serial 259 ms, G1 129 ms, ZGC 54 ms.

## The delay at normal load

The one-machine p99 at normal load was 98 to 139 ms, against 80 to 93 for the baseline, which used C1 alone. With C2 for the engine, all other
code stays in C1's profiling tier until C2 declines it, which takes a minute or more at 100 rounds per second.

Eight nodes on eight cores of a quiet machine, `fraud`, 12 s at 40,000 events/s after 10 s, then 5 s at 600,000/s. Three runs each, in turn:

| Compiler | Normal load p50, ms | Normal load p99, ms | Burst p99, ms |
|---|---|---|---|
| The baseline's code, C1 alone | 62 / 70 / 79 | 84 / 114 / 139 | not comparable: 1 s at the peak |
| **C2 for the engine** | 72 / 64 / 79 | 124 / 95 / 129 | 277 / 200 / 169 |
| C1 alone | 56 / 58 / 67 | 174 / 89 / 130 | 243 / 199 / 1,277 |
| C2 for the engine, with C1's profiling off (`-XX:-C1Profile*`) | 59 / 60 / 58 | 86 / 102 / 81 | 407 / 1,015 / 722 |

The profiling tier costs about 10 ms of the median. The rest of the difference was noise: the p99 of twelve windows is their worst one, and
the baseline spans 84 to 139 itself. Both alternatives lost in the burst, although those runs may have met a busy host, so the setting stays.

Also tried, in single runs on a shared machine, with no clear gain: lower C2 thresholds, with and without smaller inlining limits, and
`-XX:Tier3DelayOn=0`. An AOT cache for nodes was not built: its training run needs a cluster under load and a clean exit.

A later comparison at a constant rate, with 25 windows per run, gave a p99 of 111 / 103 / 91 against the baseline's 83 / 90 / 97, and equal medians.
So "noise" was too strong: a part of the difference is probably real. In runs with a burst, the normal phase also includes events whose window
holds burst traffic, which gave a p99 of 149 ms where the phase's worst window was 73 ms.

## Early C2 with less inlining

C2 takes a method after 5,000 to 15,000 calls, so code that runs once per round was still being compiled after 100 s, at up to 580 ms per second
over three nodes. Three nodes on six shared cores, `counts` at 800,000 events/s, with different options on each node of one cluster:

| Options | Compiling until 115 s, CPU-seconds | Compiling then, ms per second | Main and Kafka loops, ms per second |
|---|---|---|---|
| Defaults, on the leader, which compiles about 3 s more | 21.5 | 108 | 287 |
| All thresholds at a fifth, no uncommon traps, `InlineSmallCode=1000` | 21.0 | 35 | 278 |
| **C2 after 600 calls, `InlineSmallCode=500`, `FreqInlineSize=100`** | 13.0 | 24 | 271 |
| The same, in a second run | 13.3 | 25 | 238 |
| The same for the engine only, in the second run | 4.8 | 11 | 329 |

The wrong guess above was that C1 is enough for the event loops. Lower thresholds had failed earlier because they compile more; less inlining pays
for that. All nodes now use the third row, and the engine-only mode is gone. `InlineSmallCode` became 750, at which splitting a table takes 18 ns per row,
as with the defaults, instead of 25.

The C2 threads also run at `nice` 6. On four one-core nodes under `fraud`, windows 11 to 20 took a mean of 95 / 132 / 109 ms with it and
136 / 173 / 105 without, in three simultaneous pairs. The longest time to reach a safepoint rose from 19 to 29 ms. `nice` 14,
`Tier4LoadFeedback=1`, `Tier3DelayOn=1` and earlier C1 showed no clear gain in two runs each.

Eight nodes on eight cores of a quiet machine, `fraud`, 30 s at 40,000 events/s and then 15 s at 600,000/s, in turn:

| ms | C2 for the engine (`7094e12`) | Early C2, with a limit of 500 |
|---|---|---|
| Burst p50 | 101 / 88 / 95 | 81 / 76 / 85 |
| Burst p99 | 371 / 128 / 149 | 124 / 133 / 142 |
| Third window after the start | 167 / 111 / 96 | 294 / 237 / 234 |
| Eleventh window | 69 / 46 / 46 | 87 / 70 / 93 |
| p99 outside the burst, from second 10 | 104 / 81 / 91 | 116 / 104 / 193 |

**The cost is the first 15 s of load on one-core nodes**, which the last row includes. Nodes with two cores or more used full C2 before, and now compile less.

## All changes together

`506d1e4` ran in turn with the one-machine profile, in `docs/performance-one-machine.md` of commit `354d7a4`. It had a burst p50 of 89 / 94 / 86 ms, a p99 of 177 / 236 / 183, and
191 / 255 / 199 in the first 10 s. Outside the burst its p99 was 80 / 98 / 90. So the burst gained about 30 ms, and **normal load lost about 30 ms and its goal**.
We blamed the early compilation; the next section corrects that.

## Nodes with less than two cores

**Method.** `benchmarks/run --bursts 0 --warm-up 10 --lead 20`, with eight nodes on eight cores and the load on four. Other work used the remaining cores and the
disk (load average 16 to 85), so delays only compare options. Each thread's run and wait time came from `/proc/PID/task/*/schedstat`. Every run was exact.

**Cause.** From second 9 to 18 of the load, C2 still took about a quarter of each node's core. The main loop then waited for a core for 110 to 320 ms per second, against
64 to 82 with C1 alone. A window passes through many such wake-ups. A node had one young collection in the timed 20 s, of 14 ms.

| Option | C2's CPU-seconds per node in 30 s | p99, ms |
|---|---|---|
| Before | 6.2 / 6.1 / 5.8 / 5.5 | 146 / 189 / 200 / 116 |
| C2's default thresholds | 4.2 | 153 |
| C1 alone | 0 | 81 |
| C2 at `nice` 19 | 5.8 | 178 |
| A scheduler slice of 100 ms for C2; also 20 ms for C1 and the executor | 5.5; 5.8 | 113; 144 |
| C2 under `SCHED_IDLE` | 5.0 in the first | 90 / 89 |
| Less inlining: `MaxInlineLevel=4`, `InlineSmallCode=400`, `FreqInlineSize=50` | 4.1 | 142 |
| ... and fewer loop optimizations | 4.0 | 106 |
| ... and also no uncommon traps and less C1 inlining; or default thresholds; or no queue feedback | 4.3; 2.7; 3.7 | 119; 114; 110 |
| Earlier: `Tier3InvocationThreshold=100`, `Tier4InvocationThreshold=500`, `Tier3InvokeNotifyFreqLog=7`, and 1000 for `Tier3DelayOn`, `Tier3LoadFeedback` and `Tier4LoadFeedback` | 6.9 | 127 |
| Earlier, with only `MaxInlineLevel=4` | 6.6 | 260 |
| Earlier, with the two size limits, and forced inlining of the engine's tables | 6.6 | 392 |
| **Earlier, with less inlining** | 4.3, of which 3.0 in the first 9 s | 101 |
| ... and fewer loop optimizations | 4.5 in the first | 87 / 105 |

Three further runs each, in turn, gave 180 / 240 / 219 ms before and 113 / 171 / 137 with the chosen row.

- **Wrong guess: that C2 began too early.** It ended too late. Profiled code checks its call counter only every 1,024 calls, so the threshold of 600 acted as 1,024: ten seconds
  for code that runs once per round. A long queue raised it further.
- **`SCHED_IDLE` is unsafe.** With a busy loop on each core, reaching a safepoint took up to 1,088 ms instead of 39, and the p99 was 1,891 ms instead of 498.
- C1 alone had lost in the burst, above. An AOT cache for nodes remains untried.

**The price.** In two simultaneous pairs of `counts` with uniform keys, the merge threads took about 30% more CPU time, the event loops the same, and the median delay was
220 / 198 ms instead of 158 / 176. `MergeBenchmark` attributes the slower table code to the two size limits. C2 also uses 4.6 instead of 2.2 CPU-seconds before the load begins. So only
nodes with less than two cores get the options, and only from `cluster start`, which knows each node's share of the cores.

Three such nodes also gained when a burst began 5 s after their first event: its p99 was 246 / 211 / 210 ms instead of 399 / 197 / 284. With three nodes on two cores, normal load
had 150 / 155 ms instead of 234 / 252, and the burst 170 / 153 instead of 151 / 170.

The whole profile, `benchmarks/run --tail 12`, in turn on a machine that ran nothing else. The second column also has the [CPU changes](cpu-per-event.md) of the commits between.

| | `f27dd84` | `21376aa`, without `d9698fa` |
|---|---|---|
| Seconds that the virtual CPUs waited for the host | 987 / 93 / 4 | 6 / 27 / 4 |
| p99 outside the burst, ms | 12,689 / 106 / 115 | 83 / 88 / 78 |
| Burst p99, ms | 26,001 / 294 / 154 | 142 / 136 / 174 |
| p99 of the first 10 s, ms | 21,807 / 320 / 149 | 152 / 146 / 166 |
| Nodes' CPU-seconds per million events | 7.86 / 6.57 / 5.65 | 5.25 / 5.26 / 5.03 |

The host starved the first run of `f27dd84`, which refused input and stayed exact, and disturbed the second. Only the third is a fair comparison.

## Late windows at normal load

0.7.0 seemed to have a worse p99 at normal load than 0.6.0. Most of that was the onset: the normal phase includes the events whose window holds the burst's first ones.
The rest is compilation. `benchmarks/run --warm-up 15 --lead 15 --hold 10 --tail 0`, in turn, with each thread's time from the scheduler. The host was busy, most of all in the new build's first two runs.

| | 0.6.0 | `5b6741dd` |
|---|---|---|
| Seconds that the virtual CPUs waited for the host | 36 / 85 / 40 | 152 / 77 / 27 |
| C2 per node in the first 15 s, ms per second | 342 / 380 / 376 | 420 / 388 / 439 |
| C2 in the next 14 s | 49 / 91 / 75 | 151 / 322 / 110 |
| The main loop then | 130 / 151 / 130 | 162 / 157 / 130 |
| Normal load p99, ms | 92 / 169 / 116 | 373 / 731 / 124 |
| Burst p99, ms | 1,051 / 1,203 / 909 | 5,030 / 932 / 888 |

In the quietest pair, the new build gives C2 about 1.4 s more work per node, which is most of its further CPU time. Until C2 has finished, the executor lacks CPU time, and windows wait for their last tasks. Afterwards both builds' windows take 30 to 55 ms.
A node compiles over 4,000 methods with C2, and no package has more than a fifth of the code. The first two young collections also pause a node for 25 to 55 ms, in which they copy 7 to 10 MB.

| Option | Result |
|---|---|
| C2 only for the engine, on two nodes of one cluster | 5 instead of 19 CPU-seconds of C2 in a minute, but 40% more on the main and Kafka loops from then on |
| Uncommon traps allowed; one collector thread; no branch profiles | No clear change |
| C2 at `nice` 15; the inlining of larger nodes | A million rows: p99 934 / 604 / 538 and 892 / 565 / 849, against 678 / 541 / 560 at the same time |
| Each one-core node pinned to a CPU of its own | Undecided, see below |

**Nodes that share their CPUs lose C2's low priority.** `cluster start` pins a node to its own CPUs only if it has two. Otherwise the kernel often leaves a C2 thread alone on one CPU, while the loops and executors queue on another.
With three nodes on three cores, C2 at `nice` 6 got 300 to 440 ms per second, and an executor at `nice` 2, which was always runnable, 160 to 200. Allowing single CPUs in `CpuList.getShare` gave this, in turn:

| | Shared | Pinned |
|---|---|---|
| `fraud` with `--warm-up 20 --lead 12 --hold 12`: steal time in 11 s of the burst, CPU-seconds | 75 / 107 / 136 | 30 / 21 / 0 |
| Median window at normal load, ms | 402 / 424 / 84 | 98 / 33 / 30 |
| Burst p99, ms | 7,062 / 9,667 / 8,098 | 1,334 / 432 / 158 |
| A million rows, on a busy host: p99, ms | 820 / 786 / 758 | 741 / 1,064 / 1,147 |

Every shared `fraud` run had much more steal time, so its rows show no gain, and the last row is a loss in two runs of three. [A later pair](replica-path.md#one-machine) showed the same gain, and no loss with a million rows, so one-core nodes are now pinned.

## On a quiet machine

`benchmarks/run --warm-up 15 --lead 13 --hold 8 --tail 0`, on a host that withheld under 2 CPU-seconds per run. The second run of each column had [smaller tasks](last-tasks.md#the-window-after-a-kill-of-all-workers) for late windows.

| | Shared CPUs | Pinned |
|---|---|---|
| Normal load p99, ms | 124 / 96 | 83 / 88 |
| Median window at normal load | 41 / 37 | 33 / 31 |
| Burst p99 | 124 / 121 | 160 / 126 |
| C2 in the first 15 s; in the next 12, ms per second | 393 / 420; 87 / 116 | 389 / 376; 160 / 203 |

So the p99 of 176 to 268 in earlier runs was the host's. Half of the slowest events' delay is their acknowledgement, and no window at the onset took over 124. One-core nodes are now pinned.

**The first 15 s remain**, with windows of up to 180. C2 needs 10 CPU-seconds per node, and JDK 25's AOT cache holds profiles but no code, so it could only move that work before the node is ready. It was not built.

An unpaced bulk load of a million rows, followed after 2 s by `sellers`, now made the first windows 5.9 s late, and those from second 10 on 0.2 to 0.5 s. The burst at second 20 had a p99 of 1,263, where three earlier runs had 28 to 57 s.
The nodes were saturated throughout, with the compilers taking 30 to 55%. We did not isolate which change gained that; the [move to workers](saturated-nodes.md) was one of them.
