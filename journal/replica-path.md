# The path of a copy, and the choice of replicas

## Problem

On the [reference cluster](where-the-time-goes.md), input replication took 12 to 14 ms, result replication 12 to 16, and each commit 8 to 22. Their floors are 3 to 5.
We planned to [sequence a chunk while it is replicated](steps-in-series.md#not-built), and first traced where the time goes.

## Method

Four `fraud` runs at 3 million events/s. Throwaway builds logged each message, sync and long task of every third to fifth window, and the clocks' offsets were removed by the fastest messages.
Machines differ more than the options do, so **each run switched between its options every 1 to 15 s**. Times are in ms, and every row was exact.
Splitting one run's windows into odd and even, with no difference between them, gave means of 92 and 102 and medians of 89 and 92. So a smaller difference is noise.

## What the trace showed

| Step | Fast nodes: median, p90 | With a slow node |
|---|---|---|
| A sync of input | 0.9, 2 | 2.7, 6.5 |
| A small message to a consensus loop | 1.0, 2.2 | 2.5, 6.5 |
| The same to a main loop | 1.3, 5.3 | 4.7, 17.6 |
| A chunk of 290 kB to a replica's main loop | 5.4, 10.7 | 8.0, 19.3 |

Raft took 3 to 6 from append to commit. **The time went into queues: those of the slow nodes' main loops, and that of the leader's link.** A copy waited for its replica's main loop three times: to be read, to start the write, and to be confirmed.
One turn of a slow node's loop took 28 ms. A fast node with two slow successors needed 22 ms for its input, and one with fast successors 9.

## Changes

| Change | Its own gain |
|---|---|
| The disk writers are event loops, which receive, sync and confirm copies | Not isolated, because it cannot be switched in a run. On the next machines, a small message to a main loop had a p90 of 7 instead of 13. It costs one-core nodes about 15 ms of CPU time per second |
| Replicas are ranked by their latency, and the leader gets no large input | The table below |
| On three or more cores, a thread of its own writes the copies of input to their sockets | The same. Its gain is near the noise, but has the same sign in each row |

| One run, with 31 to 35 windows per column | The ring | By latency, without the leader | And the sending thread |
|---|---|---|---|
| Window: median, mean, p90 | 106, 111, 132 | 89, 96, 107 | 83, 87, 108 |
| Input replication: mean, p99 | 12.0, 32 | 10.5, 28 | 10.1, 24 |
| Input commit: mean, p99 | 14.1, 38 | 12.1, 32 | 11.7, 29 |
| A window's slowest result replication, mean | 22 | 18 | 16 |

That run had one slow node, which had already lost its work, so most of the gain is probably the leader's. An earlier run had two slow nodes with all their work, and a first form of the ranking that did not spare the leader.
It cut input replication from 15.3 to 13.0, a window's slowest result from 29 to 23, and the windows' p90 from 171 to 152. But the leader got further copies, and each commit took 18.3 instead of 15.0.

Results follow the same ranks, so fast nodes store more of them. Retention plans for a fifth of each disk, which leaves space for that.

## Built and not kept

| Option | Result |
|---|---|
| Reno instead of BBR, whose pacing rate was only 360 to 890 Mbit/s on the replicas' links | A chunk's transfer took 6.3 against 6.7 |
| A result goes to four nodes, and the first three copies count | A window's slowest result took 22 instead of 29, but its delay did not fall. The ranking gains as much, without storing a third more |
| The steps of a result overtake the main loop's queued tasks (`0b1c48195`) | Median window 83 against 81, on machines of which none was very slow |
| The leader feeds an entry before it applies it (in `ba4a0d12b`) | At most 1 per commit, by the trace. Not isolated |
| **No input is sealed for 60 ms after each whole second** (`591e28994`) | **Window: median 72 instead of 91, p90 88 instead of 124**, with 50 windows each. But 7% of the events wait up to 60 more for their acknowledgement, whose p99 was 126 with the pause in every second window |

The pause is a real trade-off. It takes 19 from the median delay. By our estimate, the late acknowledgements take back most of that at the p99, and add to it on a quiet machine, whose windows take only 30.
A pause that ends with the node's own result, and applies only under load, may do better. It was not tried.

Sequencing a chunk during its replication was again not built. The trace bounds its gain by Raft's 3 to 6, twice.

## One machine

A quiet 32-core machine, with eight nodes of one core. Release 0.6.0 alternated with a build that has all changes above, and still had the overtaking steps and the early feed.
The host slowed the third pair.

```sh
benchmarks/run --bursts 0
benchmarks/run --warm-up 18 --lead 2 --hold 11 --tail 0
```

| | 0.6.0 | New |
|---|---|---|
| Without a burst: p50 | 59 / 59 / 61 | 60 / 52 / 141 |
| Its p99 | 87 / 87 / 90 | 116 / 83 / 268 |
| Its nodes' CPU-seconds | 49 / 53 / 54 | 103 / 77 / 128 |
| ... of which C2, in ms per second and node | 67 / 76 / 71 | 333 / 206 / 374 |
| Burst: p50 | 87 / 100 / 184 | 83 / 96 / 141 |
| Its p99 | 246 / 271 / 425 | 204 / 142 / 241 |
| Its acknowledgement p99 | 75 / 71 / 131 | 47 / 47 / 76 |

**Normal load misses its p99 of 60, and has regressed in a node's first half minute.** The cause is [C2](node-jvm-options.md#late-windows-at-normal-load), which now works until about second 30 of the load instead of 15.
We did not find which change gave it that much more work. The two lingers and the commit make an acknowledgement p99 of 42, so 60 needs windows below about 20. They take 24 to 40 once the code is compiled.

A profile at normal load is flat: syncs have 12% of the samples outside the compilers, wake-ups 10%, sending 9%, and no method of ours over 1.5%. So the nodes' CPU time per round **is not below that of 0.6.0**.

| Option for one-core nodes | p99 without a burst, in simultaneous pairs |
|---|---|
| Each pinned to its own CPU (kept) | 267 against 569, in one pair on a busy host. With a million rows, 690 against 672 |
| A scheduler slice of 30 ms for all compiler threads, with pinning | 163 / 139 / 833 against 315 / 230 / 967. It needs `sched_setattr` and Linux 6.12, and was not built |
| ZGC | No gain in one run on a busy host |

**A million rows still miss 500**: merging and encoding take 320 to 420 after the window's end, and the consumers 170 to 250. Of the encoding, rendering has 40%, zstd 38%, and sorting and gathering 22%, in one profile on a busy core.
Rendering the unchanged groups before the last pane would save at most 130, since any changed row makes its batch need compressing again. It was not built.

## Wrong guesses

- We expected slow syncs, TCP's pacing and the consumers' receive windows to matter. None did.
- We took the ring for harmless, since late nodes are skipped. A node that is twice as slow as the others is never late.
