# The delay and the CPU time of `sellers`

## The problem

`benchmarks/run --workload sellers` gives each of eight nodes one core. From 40,000 to 600,000 events a second its burst p99 was 436 / 290 / 288 ms, against a limit of 250. The mean `merge` took 72 to 82 ms, against 7 for `counts`.
At 3 million events a second it saturated eight nodes of four cores.

## Where a node's time goes

Percent of the samples of the nodes' JVMs, by async-profiler. The first column is from before this work. The others have the first four changes below.

| Thread | 8 nodes of 4 cores, 2.1 million/s | 9 nodes of 8 cores with `fraud`, 3 million/s | One machine | The same, in the 110 ms after a window's end |
|---|---|---|---|---|
| Main loop | 32 | 35 | 36 | 39 |
| Compilers | 16 | 6 | 15 | 12 |
| Consensus | 7 | 8 | 11 | 10 |
| Kafka | 9 | 7 | 8 | 6 |
| Running state | 10 | 8 | 6 | 11 |
| Combining | 6 | 12 | 1 | 0 |
| Merging | 5 | 4 | 3 | 9 |
| Collector | 3 | 4 | 1 | 3 |

**The tables are at most a quarter of a node's work.** The largest job of the main loop, applying entries to the sequencer's state, has 5%. On one machine, a node's JVM uses 90 of the first 110 ms, and its executor wants the rest. So there, any work in that period is delay.

To separate the tables from the rest, one thread ran the four views with running state for eight nodes at 600,000 events a second, in tasks of 3,000. These are ms of CPU time per node and second, before the changes, at a load average of 130:

| | Validate | Combine | Split | Merge | Encode the pane | Finish the step | Rows | Add the pane | Slide and index |
|---|---|---|---|---|---|---|---|---|---|
| `show_audience` | 2.5 | 11 | 4.0 | 10.2 | 1.4 | 4.1 | 0.6 | 2.9 | 7.4 |
| The other three | 0.6 | 2 | 1.1 | 2.4 | 0.4 | 4.8 | 1.6 | 2.1 | 3.5 |

The standby repeats the last two columns, which makes 78 ms, or 1 µs per event. Of that, 18 ms follow the window's end. A partial has 6.6 bytes per event, and 9.7 in tasks of 300.

**The floor.** An event of `show_audience` is a sketch entry and a percentile bucket. Neither collapses much before the owner: a sketch has 16,384 registers, and even the hottest show sends only 9,000 events in a node's longest slice.
Ten passes over two entries at 5 ns are 0.1 µs, and we estimate as much for the cache misses of the other views' groups. The rest is about 150 ns for each small set that a partial or a contribution adds to a cold group.

## The changes

| Change | Its own gain |
|---|---|
| A replica adds its pane and prepares the next step after the **closing period**, the first quarter of a pane, unless a merge waits or it is behind. Compactions start then too | The `merge` of `show_audience` 65 / 51 / 53 to 46 / 47 ms, and of `seller_totals` 48 / 51 / 67 to 47 / 41, together with the sketches and single values |
| A top-k joins only its result, and not the 100 candidates of each node. It reads the same keys 500 ms before the next window's end, and takes three steps on its thread instead of five | What `bestsellers` adds to the `merge` of `show_audience`: 40 / 42 / 41 to 18 / 12 ms |
| Sketches keep their entries sorted, and a large sliding one keeps each register's highest rank | Against the unchanged views of the same run, `show_audience` splits in 40% less time and finishes in 33% less |
| A set with one value is two longs in arrays | 20 bytes for each group of `shared_addresses` instead of 100, and no object instead of three. It has 30 million groups at 6 million events/s |
| The combiner sorts small sets in bulk, as executors sort rows | With tasks of 300 events, combining and splitting take about 25% less, against the unchanged phases |
| A percentile sums each page from its nearer end | Within the noise |
| Input is flushed in a window's last 70 ms if its views rule out speculation | See below |

The first four together, on a quiet machine, in turn, with `--warm-up 35 --lead 3 --hold 22 --tail 1`. The first run of the new build had a profiler on three nodes.

| ms | `c1814c146` | `bff6da221` |
|---|---|---|
| Burst p50 | 264 / 202 / 217 | 200 / 182 / no figure |
| Burst p99 | 1,139 / 461 / 281 | 425 / 300 / no figure |
| Mean `merge` | 94 / 85 / 74 | 39 / 32 / no figure |
| Median window of `bestsellers` | 220 / 163 / 180 | 146 / 131 / no figure |

The third run [failed the oracle's tolerance](bugs/a-correct-sketch-fails-the-oracle.md).

Those runs showed `last_tasks` at 34 to 45 ms. `blocked_purchases` selects the arrival time, which exists only after the commit, so the whole scan has no speculation. But speculation is also what makes a window's last chunks run at once.
Without it, up to 10 ms of tasks waited uncut at the close, on a core that then had other work.

## Full windows

Young collections of nodes with 1 to 2 GB of live heap took 5 to 16 ms at 333,000 events a second each, and a remark 40 ms. Expiring steps added a fifth to the cost of the slides, when only `show_audience` was full.

## Wrong guesses and limits

- We took the sets and sketches for the cause of the saturation. They are 14% of a node's JVM, and the JVM is about a third of its machine's busy time.
- A dense histogram for `APPROX_PERCENTILE` was designed and not built. Most small sets go to groups that are too small for it, so it would save under 3% of a node.
- Sorted sketches did not speed up the combiner. A branch-free search and a move cost what the hash table had.
- The standby still decodes each pane, encodes it for each shard and decodes it again. That is 2% of a node, and no window waits for it.
- If both holders of a key group are slow, its steps wait for one of them, which cost 30 to 50 ms on separate machines. Other views move their key groups to any node.
- When 50 new keys enter a joined top 100 at once, they pass the table's tiers in series. That took 51 ms, and 204 at a burst's onset. Reading all candidates ahead would hide it, for more reads in every second.
