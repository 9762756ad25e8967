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
