# Normal load on cold nodes

**Problem.** On separate machines, `fraud` at normal load had a p99 of 304 to 338 ms, and one run started workers. We suspected the way that resident
executors get their last tasks. But in the plotted run, the seconds before the burst had a p99 of 115 to 335 ms, and most of those after it about 90: the nodes were cold.

**Method.** One machine, with other work on its remaining cores. Three nodes share five cores, which stands for four cores of which the network takes over half.

```sh
benchmarks/run --nodes 3 --node-cpus 0-4 --worker-cpus 5-7 --load-cpus 8-12 --set node.cores=4 \
  --base-rate 75000 --producers 94 --bursts 0 --warm-up 10 --lead 18
```

## The compiler

By the scheduler's statistics, C2 took 0.2 to 0.8 of a core per node for the first 10 s. The resident executors have a lower priority, and waited. The backlog
reached 0.7 to 0.9 s, and workers started when the scaler's 4 s of doubled limits ended. So the scaler was right, and it is unchanged.

| Option | Runs with a worker | p99 after the warm-up, ms |
|---|---|---|
| C2 at the normal priority, before the change of the next section | 0 of 1 | 151 |
| The same, after that change | 3 of 3 | 345 / 274 / 318 |
| C2 only for the engine | 0 of 3 | 127 / 125 / 164 |
| **C2 at `nice` 6, earlier and with less inlining** ([node-jvm-options.md](node-jvm-options.md)) | 0 of 2 | 150 / 137 |
| The same at `4e6e5df`, which also has smaller last tasks | 0 of 3 | 86 / 153 / 112 |

The first row's run used 15% less node CPU per event than those of the second, probably because the machine was less busy.

With four cores for three nodes, workers started even with both compilers at `nice` 10. A node that lacks the CPU still launches workers. At `4e6e5df`, one of three
runs with one core per node and keyed records had a worker 1.2 s after its first event. The cost estimate was 386 µs per record instead of 21,
probably from a small, cold first task, against which `RoutedPlan` weighed the warm-up as one record. [scaler.md](scaler.md#the-first-cost-estimate) has the fix.
`SCHED_BATCH` for the resident executors of four nodes on three cores showed no clear gain: p99 427 / 340 ms against 443 / 534 at normal load, and 383 / 324 against 273 / 488 at a burst's onset.

## Collection pauses

A node's start leaves 15 MB of live objects. G1 copied them in each young collection until they were 15 collections old, which takes three minutes at normal load.
A node now runs one full collection before it joins, about 60 ms, and promotes what survives two collections.

| Pauses of two nodes, ms | First | Second | Third |
|---|---|---|---|
| Before, one run | 61 to 84 | 21 to 50 | 24 to 27 |
| After, two runs | 12 to 43 | 10 to 18 | 4 to 5 |

Its effect on the delay was timed only [together with smaller tasks](close-to-commit.md#the-slowest-nodes-last-tasks).
