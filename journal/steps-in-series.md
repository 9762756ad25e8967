# The steps that every window takes in series

## Problem

On the [reference cluster](where-the-time-goes.md), acknowledgement, closing entry, exchange, merge, result commit and delivery took 114 ms of the mean event on quiet machines, and about 220 on busy ones.
On one quiet machine, normal load had a p99 of 88 to 118 ms, against a target of 60. Times are in ms, and every run was exact.

## The floor

On loopback a message takes 0.075 and a sync 0.4, with the 9,000 rows of normal load and one consumer. With a round trip of 2 ms, both take 1, with the 117,000 rows of the burst and four consumers.

| Step | Messages | Syncs | Thread changes: before, now | Timers | Loopback | Round trip of 2 ms |
|---|---|---|---|---|---|---|
| Acknowledgement | 8 | 2 | 6, 4 | Means of 10 for the producer's linger and 5 for the chunk's; the write's linger; the leader's round | 16.4 | 25 |
| Closing entry | 3 | 1 | 1, 0 | The window's end | 0.6 | 4 |
| Exchange | 1 | | 0, 0 | | 0.1 | 1 |
| Merge and encoding | | | 2, 2 | | 0.5 | 1.5 |
| Result's copies and commit | 5 | 2 | 3, 2 | | 1.2 | 7 |
| Commit to last row | 1 | | 4, 4 | | 4, of which the consumer has 3.9 | 10 |
| **Sum** | 18 | 5 | 16, 12 | | **23** | **48** |

The two lingers take 29 ms at their p99, so the floor of that percentile is about 37 on loopback.

## What a profile showed

We sampled three nodes with one core each, at the rate per node of normal load, from second 14 to 26. The node's own threads took 215 ms per second, and no method more than 14.
**The compilers took 490**, with the profiler's overhead. The code of a window runs one to five times a second, so with a threshold of 100 or 200 calls it was still interpreted.

## Changes

Two clusters of eight one-core nodes ran at the same time on a quiet 32-core machine, which has one disk. That cancels the host's noise, but makes both slower than one alone.

```sh
benchmarks/run --max-workers 0 --warm-up 13 --lead 1 --ramp 0 --hold 14 --tail 0 --burst-rate 41000 \
  --node-cpus 0-7 --worker-cpus 14-15 --load-cpus 8-13    # and the same on CPUs 16 to 31
```

| Change | Its own gain |
|---|---|
| C1 compiles a method after 12 calls | One pair: mean last row 43 to 38, p50 67 to 62, p99 117 to 87. A start takes 1 to 1.6 CPU-seconds more in C1, and up to 0.9 s more on one core; on three cores no more |
| The next four together | One pair: mean last row 43 to 36, p50 63 to 58, p99 135 to 103, input commit 4 to 3. A first run of the slower side had 38 and 62, so the gain may be only 2 to 4 |
| ... Messages are written by the thread that sends them. The feed had waited for the leader's main loop, proposals for a voter's sync, and contributions for the sender's own merge | Not isolated |
| ... Only the result that completes a window starts an entry | Not isolated |
| ... An input round waits 1 ms instead of 5 for its last quarter | Not isolated |
| ... Periodic tasks run 10 ms before the second instead of on it | Not isolated |
| The next segment of results is preallocated | Its bound is that of a memory file system, on which result replication took 8 and 9 instead of 12 and 14 |
| Results have their own connections | Not isolated. With the previous row, result replication on the reference cluster went from 23 to 16, and input replication from 14 to 12, in one run each |
| Sorted groups are gathered in short loops, and integers written as one word | 444 instead of 593 ns per row, the medians for 334,000 rows on a cold cache. zstd has 150 of them |
| `/metrics` is formatted on a platform thread | 18 MB less garbage per request. The load asks once a second in a burst |
| A marking cycle starts at half of the code cache instead of 15% | Early C1 had made two nodes of eight start one within 50 s, with a pause of about 50 ms. None did in two runs with the option |

## The result

Release 0.6.0 and `d91996e1` with the last two rows above, which also has the other changes of this release, in turn on a 32-core machine: `benchmarks/run --warm-up 15 --lead 10 --hold 6 --tail 0`.
The host was busy during the first pair, whose new build also ran without the last row above.

| | 0.6.0 | New |
|---|---|---|
| Seconds that the virtual CPUs waited for the host | 66 / 7 / 1 | 17 / 1 / 1 |
| Normal load, p50 | 74 / 74 / 74 | 151 / 81 / 66 |
| Normal load, p99. It includes the events that share a window with the burst | 108 / 258 / 118 | 448 / 468 / 136 |
| Burst, p50 | 3,080 / 167 / 141 | 166 / 115 / 98 |
| Burst, p99. In so short a burst, the onset decides it | 4,776 / 324 / 273 | 658 / 495 / 339 |
| Result replication and commit at the peak | 101 and 63 / 20 and 10 / 20 and 11 | 22 and 18 / 11 and 7 / 9 and 6 |
| Nodes' CPU-seconds | 71 / 65 / 63 | 89 / 76 / 70 |

**The burst's median fell by about 45, but both p99 targets are missed, and the new build is worse at the onset and in its first 20 s.** Its nodes use 11 to 26% more CPU in this first half minute.
They already used 15 to 23% more at normal load before these changes (`bbaee236`: 62 / 59 / 61 against 51 / 51 / 53, with a p50 of 101 / 84 / 75 against 82 / 72 / 78).
A profile showed no costly method of stages or measured memory. We suspect that the compilers have more code to translate, but did not confirm it.

A million rows in a window, with the command of [the docs](../docs/performance.md#other-workloads) and `--warm-up 22 --lead 22`, three clusters at once: p99 611 and 591, against 691 for 0.6.0.
The windows took 437 to 573, against 653 and 659. Of the slowest events' delay, merging had 330 and the consumers' decoding 175. **That misses 500.**

## Built and not kept

| Option | Result |
|---|---|
| A chunk interval of 5 or 4 ms | Nodes used 28 to 62% more CPU, and the p50 was 83 instead of 62, 77 instead of 78, and 139 instead of 75. A node with one core has no time for it while it compiles. So sealing after each round was not built |
| Scheduler slices of 0.3 ms for all threads but the compilers; also C2 at `nice` 12 | p50 60 against 61; 63 |
| C1 alone | p50 59, like the others. So after the changes the compiler no longer explains the median |
| A result goes to four nodes, and the first three copies count | `bin/simulate burst --shapes RAMP --machines BUSY`, 9 seeds: from the last contribution to the last row 26 instead of 30. It stores a third more results for their whole retention |
| The same for input | Replication 7.4 instead of 8.7, for half as many bytes again on the busiest link |
| A full round of input overlaps the entry in flight | Input commit 8.3 instead of 8.7 in the same simulation |
| zstd with a smaller hash table or longer matches | 139 to 148 ns per row against 149 |
| Reno instead of BBR, or no limit of unsent bytes, for responses | 2.3 to 2.8 for 142 and 290 kB with a round trip of 2 ms, whatever the setting |

A quorum gains less than we expected, because every replica is also an owner. A stalled node delays its own result, whether or not the others wait for its copies.

## Not built

[A later trace](replica-path.md) found more time in queues than in these steps.

**Sequencing a chunk while it is replicated** would save one round trip and one sync, twice: 6 of the floor of 48, and about 20 on the reference cluster. We found no form without one of these costs:

| Form | Cost |
|---|---|
| The entry counts at once, and nodes hide its effect until the chunk is durable | A chunk that never becomes durable needs its offsets taken back. A stalled sender blocks the window, where today its standby takes over |
| The leader withholds the commit until the chunk is durable | A new leader cannot know whether its predecessor has published the entry. It must find the chunk or prove that it never was durable, and the log waits meanwhile. A replica with an empty disk proves nothing |
| A second entry confirms the first | It follows the replication, as the only entry does today |
| Replicas confirm to the leader instead of the sender | It saves one message of six, and the leader would have to follow the sender's hedges |
| The entry carries the result | The leader would send 12 MB for each window of the burst |

A small top-k in one stage would gain nothing, because its rows already arrive 5 to 40 ms before those of the largest view.

## Wrong guesses

- We expected the leader's sync to delay its own requests, and consumers to be limited by their socket buffers. Both had been handled.
- We first blamed the compiler for all of the difference from the floor. The profiler had doubled its work.
- Young collections pause a one-core node for 12 to 50 ms, every 13 s at normal load and every 5 s in a burst. With eight nodes that is a large part of the remaining p99. The first two are the longest, because they copy what the start has left.
