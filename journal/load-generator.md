# The load generator and its oracle

## Problem

Every benchmark run must check every row, and the one-machine profile leaves 6 cores for generating 600,000 events/s,
subscribing and checking. The oracle of `fraud` needs each event's score, which costs 17 µs: 10 cores at that rate.
At 3 million events/s, a 300 s burst has 900 million events, 360 GB of JSON.

## Options

| Option | Cost during the run | Verdict |
|---|---|---|
| Update the oracle in the acknowledgement callback | 17 µs per event (estimate: 10 cores) on the producers' network threads, where it delays later acknowledgements | Not built |
| Keep the events, check afterwards | At least 30 bytes per event (estimate: 27 GB for the long burst) | Not built |
| Reuse a pool of pre-scored events | Almost none | Not built: repeated events compress better and would let a system cache scores |
| Events are a pure function of (seed, index); keep one range per acknowledged batch | About 50 bytes per batch | **Chosen** |

The oracle regenerates the events afterwards, a bounded number of windows ahead of the comparison. The same property makes
several machines simple: they need to agree only on the specification and a start time.

The delay of an event has one term per window and one per event. Generators therefore get each window's last-row time
from the coordinator and compute exact per-event histograms themselves, instead of shipping per-event data.

## Measurements

300,000 events/s, 24 producers, 3 cores of an AMD EPYC, against the Flink peer. Other builds shared the cores (load average 17 to 29
on 32), and each row is one run, so only large differences mean anything.

| JVM of the load | Cores in the burst | Collector pauses | Burst ack p99 | Most behind schedule |
|---|---|---|---|---|
| G1, default heap | 1.78 | 18 to 60 ms | 176 ms | 274 ms |
| G1, pre-touched 3 GB heap | 1.78 | up to 25 ms | 43 ms | 271 ms |
| The same, zstd through JNI instead of the foreign function API | 1.64 | up to 37 ms | 64 ms | 64 ms |
| Parallel, pre-touched, JNI | 1.66 | 8 to 12 ms | 34 ms | 70 ms |
| ZGC, pre-touched, JNI | 1.90 | not recorded | 40 ms | 81 ms |

- The generator costs 5.5 to 6.3 µs per event. In a profile, zstd was a third of the samples, the rest of the Kafka client about a
  third, and generating and encoding events about a quarter. A hand-written encoder could save little, so it stays a `StringBuilder`.
- ZGC was chosen although Parallel is cheaper: a pause in this process is reported as the system's delay, and the stored rows of
  a long run would eventually cause a full collection.
- Pre-touching the heap made the largest difference, probably because the heap otherwise grows during the ramp.
- The zstd binding made no clear difference, so the client keeps its default.

## Wrong guesses

- The estimate was 2.5 µs per event. The first try, 300,000 events/s on 2 shared cores, fell 7 s behind its schedule and reported
  an 11 s p99 that was mostly the generator's own. The report now has to be read with its "behind its schedule" line.
- The clock correction first used the middle of the offset bounds. Against Spillway on one machine the bounds were -6.4 to 0.5 ms,
  so a sequencer clock that lagged by one more millisecond would have taken about 4 ms off every delay. It now uses the upper bound.
- CPU time was first summed over live processes only, which gave a negative cost after a TaskManager was killed.

## Evidence that the checker works

`ResultCheckerTest` plants a dropped, repeated, wrong and reordered row, an offset gap, and wrong receipts and dead letters.
`LoadIT` deploys a slightly different query on a real cluster and expects the run to fail. The oracle also agrees row by row with Flink's
DataStream and SQL jobs on `fraud`, so two independent implementations accept it.

## Overload runs

With no workers, the 300 s `fraud` burst leaves a backlog that takes over 45 minutes to send.

| Option | Verdict |
|---|---|
| Close the producers at the end | Not built: a batch in flight then has no known outcome, and its windows cannot be checked |
| Stop handing events over, and await the rest | **Chosen** (`--stop-at-end`) |

The 250 buffers of 64 MiB could still hold 240 million events, or about five minutes, so the option lowers them to 8 MiB. An unsent event
counts with its wait until the stop. That bound falls to zero at the end of the run and would look like a recovery, so the plot shows
such seconds as "never sent". Retried events also widen the clock bounds to seconds; windows with bounds over 200 ms no longer set the offset.

## Where the generator's time goes

async-profiler, 4 cores, one run each.

| | 31 producers, 375,000/s | 160 producers, 120,000/s |
|---|---|---|
| CPU per event, µs | 7.1 | 32 |
| Kafka client with zstd | 66% | 77% |
| Generating and encoding events | 17% | about 6% |

A batch costs about 0.3 ms whatever its size, and a producer sends 50 per second. The late run with 2,000 producers therefore needed
30 cores for batches alone. Our own code is too small a share to be worth tuning.

On separate machines the generator stalled for about 1 s just after the ramp, and for 2 s after a node was paused. In the second case its
collection log showed the heap at 1,876 of the 2,048 MiB that were pre-touched, and a cycle of 3.9 s. The first case is probably the same
growth; it did not reproduce on one machine. The benchmark scripts now pre-touch 6 GiB. The first retries also deoptimized the client: without
uncommon traps, the two seconds after a pause cost 3.0 and 3.3 cores instead of 3.3 and 4.1, the lag was 14 ms instead of 39, and the steady cost
rose by 5% (one run each).

## The subscriber

The stock consumer needs 0.3 µs per row before the receive time can be taken, and the parser 0.85 µs. The parser held its view's lock, so more
consumers did not help it; it now takes the lock only to store. Rows took 32 bytes each until the end of the run, which is 9 GB for 300 s of
uniform keys, and now take about 7. The oracle's boxed maps became primitive tables. Why the earlier run with uniform keys gave no report is unknown.

Time from a window's commit to its receipt after a node was paused, in ms. Four nodes, the same pauses for each setting:

| Request timeout | Metadata age | Commit to receipt |
|---|---|---|
| 400 | 10,000 | 490, 530, 220 |
| **400** | **100** | 50, 110 |

With a timeout of 1,000 and an age of 100, some windows waited for the end of the pause: the metadata request can go to the paused node itself.

The monitor disturbed what it measured. A node's first `/metrics` response loads classes, and on one-core nodes the first timed window took
360 to 390 ms instead of about 150. The monitor now scrapes once when the warm-up starts.

## The oracle on all machines

After a 220 s `fraud` burst, the generators' 48 cores scored events for over 5 minutes while 160 cores stood idle.

| Option | Verdict |
|---|---|
| Release the other machines first | Not built: the next run would have to start them again |
| One window per task | Not built: 300 tasks of about a minute each leave most of 216 cores idle in the second round (estimate) |
| Tasks of 500,000 events, pulled by one connection per core | **Chosen** |

On the reference cluster, 194 million events were checked 36 s after the load ended (one run). Nodes and worker hosts computed 65% of them, although their JVMs
start only after the last window, so that they cannot delay it. Scoring alone would take about 15 s on those cores.

## Pre-encoded batches

Stock producers fell 762 ms behind at 12 million events/s. The stock producer cannot take a compressed batch, so `PartitionWriter` uses the client's network layer.

| Option | Verdict |
|---|---|
| One pool of batches for all producers | Not built: a small pool has far fewer keys per window than real input, which makes the merge cheaper |
| One batch size | Not built: a batch of the peak's size takes 300 ms to fill at the base rate, which would count as delay |
| Per producer and batch size, a ring with 1 s of its own events | **Chosen** |

Four generators of 8 cores sent 12 million events/s to 24 nodes for 15 s at 32 to 37% CPU, network included, and were at most 15 ms behind. That is 0.9 µs per
event; the stock producers of the `fraud` run before it took 8.4. 24 million events/s has not been run.

Link and disk faults on one machine were dropped: the kernel at hand has no `netem`, so they could not have been tested.

## Pre-encoded producers and their backlog

Under stalls, pre-encoded producers had an acknowledgement p99 of several seconds, even at normal load, while no window was late. A stock producer that cannot send fills larger batches.
The pre-encoded one queued batches of a fixed size, 50 per second. When a slow node's producers moved, the other nodes passed their rate of small requests and throttled. The throttle rises
until the rate falls, which this producer's never did, so it reached 200 ms: five requests per pause, which is half of what the producer needs. Five requests in flight cap it in the same way once acknowledgements take 100 ms.

The fault was the generator's. The writer now asks for a batch only when it can send, and gets the largest that is due, of up to eight linger times.
8 nodes on one 32-core machine with stalls, `counts` from 80,000 to 1.2 million events/s, 250 producers, in turn. Acknowledgement p99 in ms:

| | Normal load | Burst |
|---|---|---|
| Fixed batches | 4,714 / 5,218 / 5,964 | 5,435 / 6,218 / 6,504 |
| Fixed batches, without the throttle | 108 / 121 / 115 | 102 / 147 / 147 |
| **Larger batches for a backlog**, with the throttle | 152 / 102 / 134 | 143 / 113 / 121 |
