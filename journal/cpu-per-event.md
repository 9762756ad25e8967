# CPU per event of the whole system

The goal was a third of Flink + Kafka on `counts` at 800,000 events/s, which is about 1.75 CPU-seconds per million events.
**It was not reached**: three nodes cost 1.9 to 2.0 against 4.9 to 5.9
(the figures, in `docs/performance-one-machine.md` of commit `354d7a4`).

## What the profile showed

We expected copies to dominate. They are 5% of the time. Most of a node's time is the fixed cost of a round: every 10 ms it
seals a chunk, and then wakes up for each replica, sync, Raft message and acknowledgement. Nodes sealed independently, so each
synced up to three times per round, and the leader appended two entries. No method of the event loops has more than about 1% of the
samples: the cost is wake-ups and code that runs with cold caches. The only lever is to have fewer rounds, or to share them.

## Changes

Three nodes on four cores, 800,000 events/s, 10 s measured after 17 s, three runs per row. Three such clusters ran at once on an
otherwise idle 32-vCPU machine, which raises all figures. The first run of each "independent" row had a busy host.
CPU is the nodes' alone; executors add 0.8 to 1.0.

| Sealing | Compiler | Chunk interval | CPU-seconds per million | Delay p50, ms | Ack p50, ms |
|---|---|---|---|---|---|
| Independent | C1 | 10 ms | 2.46 / 2.29 / 2.32 | 249 / 180 / 198 | 32 / 25 / 26 |
| Common clock | C1 | 10 ms | 2.04 / 2.00 / 2.02 | 185 / 165 / 170 | 26 / 26 / 27 |
| Independent | C2 for the engine | 10 ms | 2.48 / 2.17 / 2.25 | 197 / 150 / 152 | 30 / 26 / 26 |
| **Common clock** | **C2 for the engine** | **10 ms** | 1.88 / 1.85 / 1.89 | 151 / 142 / 144 | 27 / 27 / 26 |
| Independent | C2 for the engine | 25 ms | 2.02 / 1.79 / 1.87 | 209 / 154 / 166 | 38 / 33 / 33 |
| Common clock | C2 for the engine | 25 ms | 1.51 / 1.50 / 1.51 | 155 / 148 / 153 | 37 / 37 / 37 |

1. **Seal on a common clock: 13% less.** Nodes seal at multiples of the interval on the wall clock. An idle disk writer waits
   0.6 ms for the peers' chunks, and the leader waits up to 5 ms for every node that proposed in the previous round. The consensus
   thread fell from 0.39 to 0.28 and the disk writer from 0.26 to 0.17. It costs about 1 ms of acknowledgement latency here, and 1 to
   2 ms with 8 nodes. Wrong clocks only lose the saving.
2. **C2 for the engine on nodes with less than two cores: 7% less, and 25 ms less delay.** C1 alone, the earlier choice, was not
   best: the compute thread cost 0.40 instead of 0.21, and merging is on the path of every window.

## Tried and not kept

| Attempt | Result |
|---|---|
| A default chunk interval of 25 ms | 20% less node CPU, but 10 ms more on every acknowledgement. It stays a setting. With full C2 it saves only 0.13 to 0.19 |
| Full C2 on small nodes | Best in the end: the whole system cost 2.2 after 75 s, against 2.5 with C2 for the engine. But compiling costs up to a core for the first minute, as much as the work ([node-jvm-options.md](node-jvm-options.md)) |
| Lower C2 thresholds (600 calls, not 5,000), to finish compiling sooner | 40% more compilation in 90 s, and the same final cost |
| Lower thresholds with C2 for the engine, to leave profiled code sooner | No clear gain |

The last three rows are single runs. Not tried: another collector (G1's threads take 0.02), serving Kafka on the main loop,
direct buffers from socket to disk (at most 0.1), and an AOT cache for nodes.

## A second profile

Three nodes, 500,000 events/s, full C2, after 75 s, with the profiler attached. Per node:

| Thread | CPU, ms per second | Times scheduled per second |
|---|---|---|
| Main loop | 146 | 760 |
| Kafka loop | 87 | 800, for 700 requests |
| Consensus | 64; 110 on the leader | 570; 870 |
| Disk writer | 51 | 480 |
| Merge | 43 | 35 |
| Compilers | 110 to 145 | |

At 15,000 events/s the three nodes used about as much. A round has 12 chunk messages and 6 of consensus over the cluster, and all but the second
acknowledgement of a chunk are needed. Idle timers are about 150 of the main loop's wake-ups.

| Change | Gain |
|---|---|
| The main loop schedules its next seal itself, so the Kafka loop no longer wakes it | One of about eight wake-ups per round; below the noise |
| Requests compare the cluster view by identity | 4% of the Kafka loop's samples before C2 compiles it |

| Not built | Estimate, and why not |
|---|---|
| Align the timers with the seal | 1% |
| Start the sync when three chunks are queued, instead of after 0.6 ms | 1% with three nodes; more syncs with eight |
| Read client sockets only just before a seal | 10%, but every Fetch would wait up to 10 ms |

The wrong guess was that many wake-ups carry nothing. A third of Flink + Kafka at this rate needs half the rounds, and that is delay.

## A third profile

That last sentence was wrong too: half the rounds save only a tenth. With async-profiler at 800,000 events/s, the nodes' samples were 12% in `send`,
10% in `epoll_wait`, 11% in writing and syncing, 4% in `recv`, 11% in the compilers and 11% in combining and merging. The rest is flat.
The profiler itself added about a sixth to the event loops, and `perf` more.

On a shared machine, equal runs differed by 20%. What worked was to give the two followers of one cluster different options or jars, and
to read each thread's time from `schedstat`: equal followers differed by up to 5%. The node figures below come from one such run each, in ms per
second. A follower with its executor takes about 590.

| Change | Its own gain |
|---|---|
| [Early C2 with less inlining](node-jvm-options.md#early-c2-with-less-inlining) | Compilers at 95 to 115 s: 108 to 24, although the first node also led |
| The same, in place of C2 for the engine only | Event loops: 423 to 300 |
| `WireReader` and `WireWriter` on arrays | `MergeBenchmark`, ns per row: combine 48 to 38, split 25 to 20; in profiled code 289 to 195 and 125 to 75. Not visible in a cluster |
| Large messages reach the socket in pieces of 256 KiB | Below the noise. Kept because it bounds direct memory |

On a quiet machine, in turn, 15 s measured after 100 s. `174f8c3` also has other changes of the same day.

| CPU-seconds per million | `506d1e4` | `174f8c3` |
|---|---|---|
| Three nodes | 2.36 / 2.07 / 2.12 | 2.18 / 1.99 / 2.04 |
| Flink + Kafka at the same time | 5.80 / 4.69 / 4.63 | 5.52 / 4.80 / 5.12 |
| Share | 41 / 44 / 46% | 39 / 41 / 40% |
| Three nodes: p99, ms | 361 / 355 / 336 | 356 / 411 / 439 |
| Eight nodes, both commits at the same time | 4.17 / 4.12 / 4.20 | 3.32 / 3.40 / 3.35 |
| Eight nodes: p99, ms | 135 / 124 / 121 | 123 / 122 / 123 |

Eight nodes cost 20% less. For three, the 4% between the medians is smaller than the old commit's range. All six runs beside Kafka had an
acknowledgement p99 of 266 to 334 ms, which no run without Kafka had. We had blamed the loads' shared cores, but here each had ten. Kafka's
writes to the same disk are the next suspect; that was not checked.

| Built and not kept | Result |
|---|---|
| Chunk interval of 10, 15 and 20 ms, two whole runs each | 2.35 / 2.41, 2.23 / 2.38 and 2.14 / 2.10 CPU-seconds per million; acknowledgement p50 24 / 25, 28 / 30 and 30 / 30 ms |
| The Kafka loop sleeps, and reads its sockets 1 ms before the seal | 215 wake-ups instead of 800, and about 14 less; 11 less if it stays awake until the seal. A Fetch would wait too |
| Kafka connections on the main loop | 16 less. TLS handshakes and decompression for old clients would delay heartbeats |
| `O_DIRECT` for input segments | 6 less. Recomputation after a failure would read from the disk instead of the page cache |
| Periodic timers aligned with the seal | 70 fewer wake-ups, and 3 less, which is noise |
| Reno instead of BBR on internal connections | No change in CPU time or replication latency |
| Serial collector with a young generation of 24 MiB; compact object headers | No change on the event loops |
| Huge pages, a small young generation or more inlining for executors | No change |
| Hash probes in two passes, the first without branches | No change in a cluster; combining took 44 to 47 ns per row against 38 to 49 |
| Debian's and conda-forge's libzstd | 243 and 270 ns per event against zstd-jni's 248 (medians of 41 rounds) |
| Each node's event loops pinned to one core; `SCHED_BATCH` | 12% less on the loops, but they could not exceed that core; no change |

Not built: a lazy third replica or Raft follower. A commit would wait for two particular disks instead of the faster two of three, and by the
profile even no third copy at all saves only 6%. io_uring and an AOT cache for nodes were not tried.

## A fourth profile

The four threads of a round (main, Kafka, consensus, input writer) took 790 ms per second over three nodes at 200,000 events/s, and 840 at 800,000.
Their code runs cold. Applying an entry took about 70 µs on the main or consensus loop, and 17 µs on the snapshot thread, which applies 32 at once.
A stream that runs once per round took 15 µs. Executors took 490 to 710 ms per second for the same work, depending on the machine's other load.

Gains are in ms per second over three nodes, which take about 1,600 with their executors. "Switched" means that one running cluster alternated
between the variants every 2 to 3 s, at 600,000 events/s on a shared machine. With five samples each, differences below 15 are noise.

| Kept | Its own gain |
|---|---|
| `cluster start` gives each node its own two of the six cores | 73 and 96 (switched; 14 and 25 samples each). The median window was 85 against 82 ms, and 95 against 95 |
| Views with the same groups share a key index | Combining: 42 to 32. None that we could measure in the executors |
| The input sync starts once every node's chunk is queued | About 20 on the main loop (switched) |
| Periodic timers tick on the seal's clock | About 10 (switched), which is noise |
| The last two, one read buffer per event loop, and loops for five streams | 43 of 787, and 80 fewer wake-ups of each main loop (two clusters at once on the same cores, 200,000 events/s, one run). The profile gave the buffers 17 and the streams 19 |

| Built and not kept | Result |
|---|---|
| One write call for all chunks of a sync | 351 against 489 µs in a script, and no gain in a cluster (switched) |
| `O_DIRECT` with one write call | About 17 (switched). Recomputation would read from the disk |
| The Kafka loop sleeps until an acknowledgement or the seal | About 22 (switched). A Fetch would wait |
| The four threads of a round on one core | Another 13 to 118 (switched, three samples). Raft would wait behind the main loop's merges |
| Hash probes in three passes, two of them without branches | Combining: 31 to 33 |

| Not built | Estimate, and why not |
|---|---|
| Hold the slower Raft follower's response for 30 ms, so that it gets entries in batches | 30. A commit would wait for one particular follower until a timeout |
| Followers apply entries in batches | 14. Their failure timeout reads the state |
| Proposals leave from the main loop | 9. Heartbeats would no longer show that the consensus loop runs |
| io_uring | Entering the kernel is below 1% of the samples. The wake-ups, TCP and ext4 work would remain |

Both commits at the same time on a quiet machine, on six cores each, which they swapped for the second run. 800,000 events/s, 15 s measured after 40 s:

| | `f27dd84` | `1590ab1` |
|---|---|---|
| Nodes, CPU-seconds per million | 1.52 / 1.52 / 1.44 | 1.42 / 1.43 / 1.39 |
| Executors | 0.74 / 0.73 / 0.71 | 0.69 / 0.78 / 0.75 |
| Total | 2.27 / 2.25 / 2.15 | 2.12 / 2.22 / 2.14 |
| Delay p50, and p99, ms | 98 / 94 / 86, and 124 / 117 / 116 | 98 / 94 / 95, and 132 / 116 / 122 |
| Acknowledgement p99, ms | 38 / 38 / 38 | 38 / 38 / 37 |

The nodes cost 6% less, and the ranges of the total overlap. The wrong guess was that the single gains would add up to a tenth of the total.
After 100 s and beside Flink + Kafka, the share was 34 / 38 / 38%; the 34% is Flink's worst run. The late acknowledgements beside Kafka did not recur.

The goal needs another 13%. It would take the longer interval and most of the rows above that gain anything, and each of those costs delay or isolation.

## The executor in a cluster

JMH gave 410 ns per event and a cluster 710. We expected small tasks, table set-up and socket copies. But an executor ran only 24 tasks per second, of 11,000 events on average,
and its profile was that of JMH: zstd 46%, JSON 28%, aggregation 12%, sockets 5%, record framing 3%, encoding 1.5%. **Most of the gap came from comparing a minimum with a mean.**

| The same code on the load's own batches | ns per event |
|---|---|
| Replayed from a node's log in a loop, minimum of 40 rounds | 390 |
| The median of those rounds | 580 |
| With 35 ms of sleep between tasks, as in a cluster | 640 |
| Tasks in a cluster | 638 |
| With the sockets | 681 |
| With the JVM's other threads; C2 adds up to 70 at times in the first minutes | 694 |

A JVM's median was either about 410 or about 600. In a C loop, a chain of dependent multiplications varied by 7% while independent additions varied by 60%. That suggests
a second hardware thread on the core, although the virtual machine reports none. A contended core needs 290 to 340 ns for the batch reader alone.

The 0.20 µs of "combining" was 0.06 for combining and splitting, 0.09 for merging, sorting and encoding 150,000 result rows per second, and 0.02 for ranking. `MergeBenchmark` predicts about as much.

| Change | Its own gain, ns per event | Kept |
|---|---|---|
| [Generated JSON decoders](json-decoder.md#generated-code) | 60 to 70 | Yes |
| Record varints of one or two bytes skip the loop | 12 / 9 / 0 / -4 | Yes |
| Hash probes without a branch on whether the key is new | None | No |
| Tables sized from the previous task | None | No |
| Short strings compared without a branch; argument states combined in a vectorized loop | None | No |
| 64 instead of 256 KiB of text per vector | None | No |
| Tasks of 4 instead of 1 MiB, with a reused receive buffer (one pair of clusters) | Combining: 55 to 37. The executor: none | No: 1% of the total, for four times the input in flight |

Not built: FFM, since JNI is 1 of 438 samples in decompression; skipping the checksum, 4 ns; a Unix socket, at most 20.

One node on two cores at 267,000 events/s, the old and the new engine at the same time, 10 s measured after 35 s: tasks took 637 / 678 / 674 ns per event before and 578 / 612 / 579 after.
The remaining 0.2 µs to a third of Flink + Kafka is still the nodes' cost per round. A fifth profile of them showed nothing new.

We tried to repeat the comparison with Flink + Kafka on `2c8a48c`, with six cores for the system, six for the load, and other benchmarks on the rest. It gave no valid ratio:

| Run, in order | CPU-seconds per million | p99, ms | Flaw |
|---|---|---|---|
| Spillway | None | At least 15,876 | Half of the events were never sent, at a load average of 58. The cause was not established |
| Flink + Kafka | 9.90 | 10,723 | It fell 10 s behind, and a build shared its cores |
| Spillway | 2.52 | 259 | |
| Flink + Kafka | 12.74 | 20,021 | It fell 20 s behind. The load generator cost 12.5 µs per event, against 7.1 in the run before |

## Several tables

The first run with 16 tables showed disk reads without any fault. The input cache dropped a chunk at its first read, but the router reads a chunk once
for each table in it. At 384,000 events/s the reader threads took 45 and 47 ms per second in two runs. The cache now counts the reads, and those threads are idle.
The rest of the profile is flat.

All series ran on a busy machine, with four cores for the load. Only the second is [published](width.md#several-tables).

| Total load | p99 with 1 table, ms | With 4 | With 16 | Flaw |
|---|---|---|---|---|
| 384,000/s, 48 producers | 91 / 113 / 124 | 141 / 120 | 232 / 214; before the fix 274 / 228 | The load used 3.8 cores, so we stopped the series |
| 192,000/s, 48 producers | 89 / 89 / 87 | 90 / 98 / 182 | 218 / 198 / 180 | The load used 3.4 cores |
| 128,000/s, 16 producers | 64 / 73 / 74 | 77 / 97 / 100 | 102 / 115 / 123 | With 16 tables all input reached one node, because each table's only producer used partition 0 |

The high p99 comes from single windows that arrive about 100 ms after their publication. We suspected a missed wake-up of a Fetch, which waits 100 ms. But at
96,000 events/s a wait of 330 ms gave a p99 of 91 ms, against 83 (one run each). In two of the four 16-table runs of the first series, the scaler started one or two
workers that it did not need, during the warm-up. That was not examined.

## After the redesign of the dataflow

`807847b` beside Flink + Kafka cost 1.99 / 2.07 / 1.87 CPU-seconds per million events against 5.35 / 5.51 / 4.68, which is 37 / 38 / 40%.

In a profile at 150,000 events/s, four stream pipelines that run for every chunk, batch or entry had 4.5% of the nodes' samples: the retention shares, the ranking of replicas,
the list of incomplete windows, and the lookup of a table. They are loops now. Their own gain is below the noise of a run, and was not isolated.
The share was then 35 / 36 / 37%. That commit and `354d7a4` at the same time, on six cores each:

| | `354d7a4` | With the loops |
|---|---|---|
| CPU-seconds per million | 1.93 / 1.94 / 1.83 | 1.90 / 1.98 / 1.92 |
| Consensus thread, ms per second | 140 / 139 / 130 | 181 / 180 / 169 |
| Input writer | 114 / 120 / 110 | 87 / 88 / 85 |
| Delay p50, ms | 92 / 87 / 90 | 101 / 97 / 99 |
| p99, ms | 121 / 113 / 121 | 135 / 121 / 124 |

**The median is 9 ms later on this load**, and the cause was not isolated. In all six runs beside Kafka the p99 was 259 to 579 ms. In the three whose reports we read, the
acknowledgement p99 was 186 to 471 ms, against 39 without Kafka. So the late acknowledgements have recurred, and Kafka's writes to the same disk remain the suspect.
