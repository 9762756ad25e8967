# Variants and wider queries

The variants had run once each at fixed rates, and the wider views were computed but never read. `benchmarks/width` now searches each one's
limit, with every row checked (the figures, in `docs/performance-width.md` of commit `354d7a4`). All runs here had three nodes on three cores and the load on seven,
on a machine whose other cores were busy. Equal runs differed by up to 30% in CPU time.

## The first pass

The product of `ed625c5` with the load of `cb96032`. One search each, on a new cluster.

| Case | Sustained peak, events/s | CPU-seconds per million | Cause of the limit |
|---|---|---|---|
| Plain | 1,397,500 | 1.84 | The generator; the system was 88% busy |
| Keyed records | 781,200 | 3.26 | The generator |
| Regular expressions | 559,000 | 5.36 | CPU. `REGEXP_REPLACE` on addresses was 41% of an executor's samples |
| String keys | 419,300 | 5.45 | Delay: a row per event to encode after the close, on a core that also ingests |
| 2,000 producers | about 15,400 | 121 | A request per event, in the clients and on the nodes |

## Many producers: throttling

With a linger of 20 ms, 2,000 producers send up to 100,000 requests/s, however few events there are. A profile of keyed records, whose requests are also small,
had over half of the Kafka loop's samples in sending and in the scheduler. Parsing was 7%, and deduplication 5% of the main loop.
Cheaper requests could not gain a factor of two, so there had to be fewer.

| Option | Verdict |
|---|---|
| **Set `throttle_time_ms` above a rate of small requests** | Kept. The client pauses, and its next batch is larger |
| Delay the responses | Not built. A client sends five requests per connection before it waits, so the same effect needs five times the delay |
| Stop reading the socket, as Kafka also does | Not built. The small requests would already exist |
| Throttle large requests too | Not built. It would cap a fast producer at five batches per pause |

Bursts on new clusters after 10 to 12 s of warm-up, without and with the throttle in turn. The nodes were still compiling, which raises every figure.

| | Without | With |
|---|---|---|
| 2,000 producers, 45,000/s: burst p50, ms | 3,383 / 3,449 / 3,850 | 320 / 356 / 391 |
| p99, ms | at least 7,688 / 8,176 / 7,254 | 739 / 703 / 1,342 |
| Events never sent, of 441,000 | 181,967 / 206,139 / 204,638 | 0 |
| CPU-seconds per million | 139 / 136 / 151 | 65 / 66 / 65 |
| Keyed records, 500,000/s: p99, ms | 1,423 / 1,279 / 970 | 1,180 / 689 / 915 |
| CPU-seconds per million | 6.83 / 6.87 / 6.99 | 6.92 / 6.58 / 6.80 |

One run of 2,000 producers at 200,000/s then had a p99 of 433 ms. **Keyed records gained nothing**: their 50 producers stay near the target rate.
The target of 2,000 requests/s per core was not tuned. Only the Java client was measured.

All three throttled runs of 2,000 producers returned retriable errors during the warm-up, and none of the others did. In the one whose logs we kept, a new
one-core node was silent for 203 ms as the producers started, and was fenced. We know of no way in which the throttle could cause that, but did not rule it out.

## HTTP: store the body as it is

A node decompressed a body, split it into lines, framed those as Kafka records and compressed them again. Of the ingest threads' samples, 59% were in zstd,
14% in framing and 12% in the search for line ends. A batch may now hold lines. If a compressed body is exactly its events with one LF between them, the node
only counts and digests them. Any other body is normalized and compressed, but not framed. Both sides search line ends eight bytes at a time.

300,000 events/s in zstd bodies, 8 s measured after 22 s, in turn. The search and the format were not timed apart.

| | Before | After |
|---|---|---|
| Nodes, CPU-seconds per million | 8.88 / 8.37 / 8.67 | 7.12 / 7.00 / 6.54 |
| Executors | 0.80 / 0.84 / 0.92 | 0.81 / 1.04 / 0.90 |
| p99, ms | 437 / 630 / 652 | 300 / 392 / 222 |

The node still decompresses, because the acknowledgement states the event count and a retry may be compressed differently.

## Large results: not changed

With uniform keys, string keys or 20 views, the delay is the time to sort, encode, compress and read the rows after the close. The merge threads' profile was flat
apart from zstd, at a quarter. [A faster level](close-to-commit.md#options) had been rejected before. The next chunk of a result is encoded only once
the previous one has committed, about 14 ms later; overlapping the two was not tried.

## HAVING and string keys

`354d7a4` with the new scenarios and `ab68158`, in turn on a 32-core machine, with six JMH processes and two clusters at once. The host was busy in the third pair.
Figures are means of `MergeBenchmark` in ns per group. The commits also differ in other work, so each change is read from the stage that it touches.

| Change | Stage | Before | After | Kept |
|---|---|---|---|---|
| HAVING before the sort, without keys unless it reads them | `encodeRows`, `SELECTIVE_HAVING` | 117 / 105 / 105 | 12 / 9 / 15 | Yes |
| Hash 128 keys and read their slots before probing | `combine`, `STRING_KEY`, a million events | 144 / 187 / 157 | 69 / 88 / 104 | Yes |
| Read keys ahead of copying them | `split`, the same | 93 / 94 / 130 | 90 / 100 / 134 | No |
| Read keys ahead of decoding them | `encodeRows`, the same | 321 / 390 / 321 | 457 / 348 / 570 | Yes; see below |
| None | `encodeRows`, `COUNTS` | 317 / 352 / 479 | 470 / 415 / 677 | |

**Encoding became slower between the commits.** Rows got record keys in `c03bbee`, which is the likely cause but was not timed apart. Without and with
the read-ahead alone, on three cores of a busy machine, 400,000 string keys took 548 / 591 / 604 and 516 / 307 / 388 ns.

Zstd is 37% of the samples of encoding, and the rest of the profile is flat, so the floor is about 120 ns per row. A zstd hash table of 256 entries made
short rows 6 to 12% smaller with no clear change in time. It was not tried on long rows, and not kept.

`JsonBenchmark.parseWarm` on `COUNTS` took 155 / 147 / 139 ns before and 156 / 123 / 177 after. With 500 keyed producers, a node's 198 Java samples
were spread over the log's state (17%), consensus (11%), the codec and Kafka's wire format (9% each), so the produce handler was not changed.

Further attempts on `encodeRows` of `COUNTS` stayed within the noise of a busy machine, and none was kept. These are minimums of 40 iterations, in ns per row.

| Variant | Three JVMs |
|---|---|
| Unchanged | 345 / 380 / 542 |
| The smaller hash table | 310 / 344 / 367 |
| Batches of 60 KiB | 319 / 326 / 423 |
| No copy of the first prefix, and a path for one digit | 311 / 319 / 391 |
| All three | 358 / 359 / 449 |
| As a bound: no record keys | 309 / 364 / 397 |
| As a bound: no compression | 218 / 229 / 250 |

## After the redesign of the dataflow

`354d7a4` and the tree of `57b94f4` before its rebase, in turn on a quiet 32-core machine. The three cases ran at once, each with three nodes on three cores,
at a constant rate after 14 to 24 s of warm-up. All were exact. **Each became slower, and the cause was not isolated.**

| Case | | Before | After |
|---|---|---|---|
| A million groups in 10 s, 150,000 events/s | p99, ms | 469 / 403 / 522 | 921 / 581 / 740 |
| | Nodes' CPU-seconds | 20.2 / 19.3 / 20.8 | 28.3 / 24.1 / 25.0 |
| `--partitioning hot_key`, 300,000/s | p99, ms | 109 / 101 / 107 | 134 / 175 / 139 |
| | Nodes' CPU-seconds | 10.8 / 10.3 / 11.1 | 12.5 / 12.4 / 11.5 |
| 2,000 producers, 45,000/s | p99, ms | 271 / 258 / 275 | 378 / 410 / 428 |
| | Nodes' CPU-seconds | 10.7 / 11.2 / 11.6 | 16.8 / 12.8 / 13.4 |

All processes of the last case took 33 / 36 / 39 and 61 / 51 / 55 CPU-seconds per million events, but the two harnesses count those events differently.

### The cause

`354d7a4` and `8cfadf2` in turn, with the same load generator and 35 s of warm-up. The host took 84, 6 and 1 CPU-seconds from the old commit's runs, and 122, 2 and 96 from
the new one's, so only the second pair compares well. Threads are in ms per second over three nodes, in that pair.

| Case | p99 before, ms | After | Main loop | Consensus | Merge |
|---|---|---|---|---|---|
| A million groups | 763 / 588 / 524 | 816 / 658 / 746 | 275 to 337 | 140 to 178 | 135 to 191 |
| `hot_key` | 196 / 149 / 117 | 204 / 134 / 254 | 387 to 438 | 180 to 221 | 36 to 40 |
| 2,000 producers | 285 / 266 / 254 | 290 / 261 / 304 | 273 to 331 | 155 to 199 | 9 to 10 |

The last two cases have no regression in delay once the nodes are warm. All three pay the same 100 ms per second on the two event loops, which does not depend on the input.
The million groups also merge and encode panes, and their rows have record keys; those two were not timed apart.

A profile of `encodeRows` with uniform keys, at 370 ns per row, had 23% in zstd's match finder, 18% in its entropy coding, 30% in JSON and record framing, 11% in
cache misses on the aggregates, and 6% in the sort. Writing zstd sequences directly from the row's template would save about a quarter, for an estimated 1.6 times the bytes. It was not built.
Eight digits at a time, a gather loop for counts and 15-bit radix digits together took the minimum from 267 / 268 / 266 to 250 / 243 / 248 ns, with no gain in the mean. They were not kept.

We suspected that `SourceRequests.isStraggler`, which is true for the last unit of any slice, made three nodes hedge needlessly. It only starts a timer. In six runs at
800,000 events/s, no record was recomputed and no merge was hedged between 45 and 115 s. Hedges of up to 52,000 records happened before that, while the nodes compiled.

## The method

| Attempt | Result |
|---|---|
| A new cluster per case, with 20 s of warm-up | On two cores, the CPU time per event fell from 2.36 to 1.16 µs during one search, while the rate rose by 75%. All cases now share one cluster |
| Three nodes on two cores, so that the generator is never the limit | Plain reached 1,572,200/s. But the nodes' fixed costs took most of the two cores when the host was busy, and ten tables failed at every rate down to 358,400/s, with the load's cores about as busy |
| A constant rate with 4 s of warm-up | The load's own compilation put it 2 to 3 s behind. It now gets 10 s, and with 30 views it still fell 2.8 s behind on six cores |
| Two suites at once, beside other benchmarks and builds | The generator sent a quarter less. Composite keys failed at 700,000 down to 358,400/s with the generator 1.5 to 5.7 s behind, and that search was abandoned. The second was disturbed too, and 2,000 producers did not repeat their 200,000/s |

In the last pass's four clusters, nodes were fenced at least eleven times with no injected fault, mostly after 200 ms of silence. Two fences fell in the search of 2,000 producers.
Gzip's lowest failed rate had a fence in the same second as the other cluster, so the shared disk or host probably stalled. Every row was exact.

## Earlier figures

These ran at fixed rates, so they showed no limit.

### Variants of `counts` on 1-core nodes

Commit `6583ae6`, one run each, at fixed rates and not the highest. Nothing was refused, and no worker started.

| Option | Peak, events/s | Burst p50, ms | Burst p99, ms |
|---|---|---|---|
| None | 600,000 | 72 | 97 |
| `--ramp 0` | 600,000 | 74 | 104 |
| `--bursts 3`, with a hold and a tail of 3 s | 600,000 | 74 | 109 |
| `--producers 4` | 600,000 | 79 | 105 |
| `--protocol http` | 600,000 | 112 | 166 |
| `--keys uniform --consumers-per-view 4` | 600,000 | 169 | 215 |
| `--partitioning keyed` | 600,000 | 200 | 344 |
| `--event-bytes 2000 --base-rate 20000` | 300,000 | 81 | 155 |
| `--compression none --base-rate 20000` | 300,000 | 75 | 107 |
| `--producers 2000 --base-rate 2000 --stop-at-end` | 30,000 | 159 | 377 |

Record keys and many producers both make batches small, and a node's cost is mostly per batch and request.

```sh
benchmarks/run --workload counts --node-cpus 0-7 --worker-cpus 8-13 --load-cpus 14-31 --lead 3 --hold 12 --tail 2
```

### Wider queries

`counts` at 150,000 events/s with the further views of `benchmarks/width/*.sql`, on commit `7cb9543`. Four such clusters ran at once, on separate cores.
The further views are computed and stored, but not read: the delay and the row check are those of the `counts` views beside them.

| File | CPU-seconds per million events | p99, ms |
|---|---|---|
| None | 5.88 / 6.49 / 6.25 | 78 / 91 / 92 |
| `minute-window`, with `--lead 80` | 6.22 / 6.68 / 6.36 | 90 / 111 / 87 |
| `top-per-country` | 6.19 / 6.78 / 6.58 | 84 / 95 / 86 |
| `twenty-views` | 7.02 / 7.00 / 6.54 | 93 / 112 / 109 |
| `string-keys` | 7.26 / 7.59 / 7.35 | 93 / 92 / 91 |
| `regular-expressions` | 8.31 / 8.84 / 7.83 | 107 / 105 / 91 |

```sh
benchmarks/run --workload counts --nodes 3 --max-workers 0 --node-cpus 0-5 --worker-cpus 0-5 --load-cpus 6-7 --bursts 0 \
  --base-rate 150000 --burst-rate 150000 --producers 8 --warm-up 30 --lead 20 --sql benchmarks/width/string-keys.sql
```

### Several tables

`counts` at a total of 192,000 events/s from 48 producers, divided among copies of the table and its three views, on commit `1590ab1`. Every view is read and
checked. The runs alternated, and other work used the machine's remaining cores.

| Tables | Consumers | Result rows per second | CPU-seconds per million events | p50 of the worst table, ms | Its p99, ms |
|---|---|---|---|---|---|
| 1 | 5 | 40,000 | 6.90 / 6.52 / 6.61 | 66 / 62 / 62 | 89 / 89 / 87 |
| 4 | 20 | 54,000 | 6.83 / 8.48 / 7.85 | 59 / 69 / 68 | 90 / 98 / 182 |
| 16 | 80 | 69,000 | 8.60 / 8.59 / 7.62 | 73 / 72 / 68 | 218 / 198 / 180 |

Sixteen tables cost 30% more than one, about half of it in the Kafka loop, which serves the further consumers. In each run with a p99 above 100 ms, the nodes
published every window within 75 ms of its end. The rest is [probably the load's four cores](cpu-per-event.md#several-tables), which were 85% busy with 16 tables.
With 20 cores for the load on an otherwise idle machine, one run of 16 tables had a p99 of 96 ms.

```sh
benchmarks/run --workload counts --nodes 3 --node-cpus 0-5 --worker-cpus 0-5 --load-cpus 6-9 --bursts 0 --partitioning fixed \
  --tables 16 --base-rate 12000 --burst-rate 12000 --producers 3 --warm-up 40 --lead 15
```

### Variants of `counts` on separate machines

Eight nodes, 25 s bursts, one run each. These runs precede commit `6aa57f6`; the plain burst then had a p99 of 344 ms.

| Option | Peak, events/s | Burst p50 | Burst p99 |
|---|---|---|---|
| `--event-bytes 2000` | 750,000 | 178 | 330 |
| `--compression none` | 540,000 | 226 | 393 |
| `--producers 16` | 2.25 million | 170 | 268 |
| `--producers 50 --partitioning keyed` | 1.5 million | 226 | 332 |
| `--protocol http` | 1.5 million | 173 | 250 |
| `--producers 2000`, generator 5.5 s late | 1.5 million | 257 | 4,264 |
| `--base-rate 300000` | 4.5 million | 694 | 1,647 |

## All variants at one rate

`counts` from 20,000 to 300,000 events/s on three nodes with three cores and no workers, `--warm-up 20 --lead 2 --hold 10`. Three clusters ran at once on a quiet machine. Every run was exact, and each entry is one run.

| Variant | Burst p50, ms | Burst p99 | CPU-seconds per million | What held the slowest events |
|---|---|---|---|---|
| Plain | 56 / 59 / 58 | 101 / 93 / 84 | 6.3 / 6.4 / 6.1 | |
| A step | 56 | 90 | 6.4 | |
| Six producers | 51 / 54 | 73 / 79 | 5.6 / 5.7 | |
| gzip | 56 | 186 | 7.2 | One exchange |
| No compression | 66 | 214 | 7.6 | Several stages |
| Keyed records | 96 / 79 | 210 / 138 | 9.2 / 8.5 | Acknowledgements |
| One hot partition | 85 | 274 | 9.0 | Last tasks |
| Uniform keys | 199 | 255 | 7.7 | Encoding 101, the consumers' decoding 79 |
| String keys | 217 / 244 | 358 / 324 | 8.0 / 8.3 | Encoding 175, decoding 53 |
| 2,000 producers | 199 / 199 | 356 / 411 | 8.6 / 8.2 | The throttle |

So we worked on [the encoding of rows](result-path.md#cheaper-rows). libdeflate would decompress gzip in 454 instead of 1,182 ns per event, which is a tenth of that run's CPU time.
Its only Java binding on Maven Central that we found has had one release, so it was not added.

## `produce`, `tail` and `status`

On two cores of a busy machine, against one node, in turn. Times are in seconds.

| Command | Change | Before | After |
|---|---|---|---|
| `produce`, 2 million events: user CPU | The engine's scanner validates a line instead of Jackson | 10.4 / 10.2 / 14.7 | 7.0 / 8.2 / 11.5 |
| `tail`, 5.2 million rows: user CPU | It also splits a window into rows | 8.8 / 10.5 | 6.5 / 6.9 |
| `tail`, 60 windows: user CPU | The same, and no timer for a read that cannot block, whose own gain is below the noise | 12.7 / 12.4 / 11.9 | 8.7 / 9.0 / 9.3 |
| `status`: elapsed | Only the named command's options are set up | 0.90 / 0.98 / 1.17 | 0.78 / 0.96 / 0.78 |
| | The same, and no certificates are loaded for `http` | 1.06 / 1.29 / 1.37 | 1.06 / 0.76 / 0.92 |

With `-XX:+AutoCreateSharedArchive`, `status` took 0.56 and 0.59, after 1.8 for its first call. It was not kept: the JVM writes the archive when it exits, which delays that exit and adds a way to fail after a command has succeeded.
