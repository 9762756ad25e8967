# CPU per event of the whole system

The goal was a third of Flink + Kafka on `counts` at 800,000 events/s, which is about 1.75 CPU-seconds per million events.
**It was not reached**: three nodes cost 2.4 to 2.6 against 5.2 to 5.6
([the figures](../docs/performance-one-machine.md)).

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
