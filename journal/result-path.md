# From the last contribution to the subscriber

## Problem

On the [reference cluster](where-the-time-goes.md), every window of the burst spent 18 ms on merging and encoding, 26 on the result's copies and commit, and 14 until its first row.
The limits are 2, 4 and 2. An owner encoded its 15,000 rows on one thread while three cores were idle.

## Method

A quiet machine with 32 virtual CPUs (AMD EPYC), on which six nodes have four each and as many rows as an owner of the reference burst. All nodes share one disk.

```sh
benchmarks/run --round-trip-ms 2 --nodes 6 --node-cpus 0-23 --worker-cpus 24-25 --load-cpus 26-31 --max-workers 0 \
  --workload counts --keys uniform --protocol pre_encoded --producers 24 --consumers-per-view 3 \
  --base-rate 90000 --burst-rate 92000 --warm-up 12 --lead 1 --ramp 0 --hold 15 --tail 1
```

A throwaway build logged the time of each step of `product_stats`. The table gives the ms from the moment at which the last owner had all its contributions until the
last owner had finished the step, as the median of 13 windows. The variants ran in turn, three times each, and all runs were exact.

| Step | One thread | Slices on four threads | Limit of the step alone |
|---|---|---|---|
| Last contributions merged | 2.2 / 1.6 / 1.5 | 2.1 / 1.7 / 1.9 | |
| Sorted | 2.6 / 2.2 / 2.0 | 2.6 / 2.3 / 2.4 | |
| Encoded, 142 kB | 13.4 / 12.9 / 12.5 | 7.8 / 8.2 / 7.5 | 2.5 at the measured cost of a row |
| Three copies synced | 22.1 / 21.3 / 20.5 | 18.8 / 17.3 / 15.9 | 3.4: a round trip and a sync |
| Proposal at the leader | 23.7 / 23.6 / 22.1 | 19.8 / 19.1 / 18.0 | 1.1 |
| Committed | 29.7 / 30.0 / 26.0 | 25.7 / 24.4 / 23.1 | 2.6: a round trip and a sync |
| Last fetch response created | 31.9 / 33.3 / 28.5 | 28.6 / 27.3 / 27.7 | 0 |
| Last row received | 49.0 / 52.4 / 47.6 | 44.3 / 43.5 / 45.8 | 8: a message, and 29,000 rows per consumer at 0.24 µs |
| Events' p50 | 91 / 96 / 90 | 84 / 88 / 86 | |
| Events' p99 | 116 / 126 / 116 | 110 / 114 / 124 | |

The median sync of a result took 1.2 to 1.7 ms, and a window's slowest 3.1 to 4.8. The median sync of the Raft log took 0.4.

## Slices (kept)

`ParallelRowSource` divides the sorted groups into eight slices, which the merge threads render and compress. It is used from 4,096 rows, on nodes with three or more cores.
A top-k, a spilled table, large rows, expensive calls and a result that is split by partition stay on one thread. The simulator's nodes have one core, so only unit tests and real processes run this code.

Slices cost CPU time. The table gives the ns per row for 14,600 rows when one thread encodes all slices, on a busy machine, with a pause of 30 ms before each result.

| | One writer, in turn with the slices | Eight slices | Allocated per result |
|---|---|---|---|
| First version, as timed above | 575 / 610 / 578 | 789 / 780 / 722 | 7.1 MB instead of 1.7 |
| One compression buffer per thread, and a slice's buffer at its full size from the start | 546 / 609 / 569 | 706 / 688 / 656 | 3.0 MB |

The remaining fifth is why nodes with one or two cores encode as before.

The final code against its parent commit, with the same command and no logging, in turn, all exact. Times are the report's, in ms.

| | Before | After |
|---|---|---|
| Mean `merge` | 13.5 / 13.1 / 13.1 | 9.8 / 8.7 / 7.2 |
| Mean `result_commit` | 19.1 / 19.0 / 15.9 | 18.4 / 21.8 / 20.5 |
| Mean last row of `product_stats` | 68 / 63 / 58 | 61 / 62 / 58 |
| Events' p50 | 96 / 91 / 86 | 89 / 90 / 86 |
| Events' p99 | 119 / 127 / 109 | 114 / 114 / 108 |
| CPU-seconds per million events | 30.4 / 31.5 / 29.0 | 32.7 / 32.3 / 29.8 |

**The stage gains 4 to 6 ms in every pair, but the second series shows no gain beyond the noise for the subscriber.** Over all six pairs, the p50 fell by 7, 8, 4, 7, 1 and 0 ms.
The commit was slower in four of them. We suspect that the large results now reach the shared disk together with those of the top-k views. Separate machines were not measured.

## Options that were not built

[Later work](steps-in-series.md) preallocated the segments. Only the first two were measured. The other gains are estimates from the steps above.

| Option | Gain | Why not |
|---|---|---|
| Larger record batches, for the consumer's decoding | None: 241, 239 and 243 ns per row with 750, 1,825 and 14,600 rows per batch | |
| zstd level -1 | 224 ns per row instead of 247 to 262 | 27% more bytes |
| Propose a result while it is replicated | About 8 ms, the largest that remains | The entry that publishes a window fixes its offsets and releases its input. It would do so before the rows are durable, so a new leader would need a protocol that completes or recomputes such a result |
| Carry a small result inside its entry | None for the main job | Its last view has 142 kB per owner, which every voter and every node would receive |
| Replicas confirm to the leader instead of the owner | About 2 ms | A second path of confirmations, with its own hedging and loss |
| Replicate the first slices while the last are encoded | Under 1 ms | Replication waits for round trips and syncs, and not for bytes |
| Fill result segments with zeros in advance | 1 to 4 ms of the sync | Retention already recycles segments, so it would help only until the first results expire |
| Answer a pending fetch without two further thread changes | 1 to 2 ms | A fetch's state would be shared by its event loop and the main loop |

## Wrong guesses

- A result's proposal has no linger, and the leader already receives each result before its commit. Both were on our list of changes.
- We took the time from the commit to the first row for the server's. Only 2 to 5 ms of it are. The consumer's first poll returns 20,000 decoded rows, 8 to 11 ms after the response.
- A row takes 0.7 µs in a node, and not the 0.3 to 0.4 of the microbenchmark, which encodes without a pause. Four virtual CPUs halved the time instead of quartering it.
  We suspect that they are two cores, but did not check.

## Cheaper rows

Large results are the worst gap among the [variants](width.md#all-variants-at-one-rate). Of a row's 300 ns, zstd had 42%, rendering 37%, gathering the sorted groups 13% and sorting 8%.

Equal runs on the shared machine differed twofold. So each variant was loaded by a class loader of its own, and they took turns on one thread 100 times. The figures are the median ratios of the encoding's CPU time,
for `MergeBenchmark`'s input, with the compiler options of a one-core node. Each row includes the kept ones above it.

| | `UNIFORM_KEYS` | `COUNTS` | `STRING_KEY` | `COMPOSITE_KEY` | Bytes |
|---|---|---|---|---|---|
| Columns rendered in blocks, and each record written once, in place | 1.05 | 1.05 | 1.05 | 1.09 | |
| **Single digits and `null` written directly; the states of sums gathered first** | 0.88 | 0.92 | 0.97 | 0.97 | |
| **A zstd hash table of 256 positions** | 0.85 | 0.86 | 0.93 | 0.94 | 4 to 11% fewer |
| ... of 64 positions | 0.82 | 0.85 | 0.91 | 0.96 | From 22% fewer to 13% more |
| ... at level -1 | 0.80 | 0.80 | 0.86 | 0.89 | 8 to 33% more |
| ... with batches of 512 KiB | 0.85 | 0.88 | 0.95 | 0.97 | 3 to 13% fewer |

The small table is used only for rows without a text column, because a long string that repeats after many rows would no longer be found.
We had expected the two copies of each row to matter. The cost is the number of pieces, which the first variant did not change. zstd-jni does not export `ZSTD_compressSequences`, which could skip the search for matches.
