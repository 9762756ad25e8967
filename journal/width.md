# Variants and wider queries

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
