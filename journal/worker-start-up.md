# Worker start-up

**Problem.** A worker should be useful 250 ms after its spawn. Hundreds start at once on cores that
are needed for the burst, so the CPU that a start costs matters as much as its duration.

**Method.** `WorkerStartUpBenchmark` spawns a worker and sends it 200 tasks of 480 generated events.
Figures are medians of five starts, on a 32-core AMD EPYC virtual machine with a load average of 20
to 35 from other work. Repeats of one option differed by up to 25%, so options were run side by side
and ranges cover the repeats. No measurement was made on an idle machine.

## `fraud`, worker pinned to one core, 40 ms of warm-up

| Option | Asks for work, ms | 24,000 records done, ms | CPU for 96,000, ms | Final µs per record |
|---|---|---|---|---|
| No AOT cache | 649 to 759 | 1,643 to 1,903 | 3,580 to 3,970 | 21.4 to 21.7 |
| AOT cache | 443 to 468 | 1,962 to 1,995 | 3,690 to 3,980 | 20.9 to 21.6 |
| ... without replay of the trained profiles | 480 | 1,604 | 3,110 | 15.4 (one outlier) |
| ... without on-stack replacement | 550 | 1,531 | 3,230 | 22.4 |
| ... without unrolling and vectorization | 420 | 1,874 | 3,690 | 23.3 |
| ... compiler threads at `nice` 5 | 345 | 1,560 | 3,680 | 21.1 |
| ... less inlining, UDF never inlined | 379 to 451 | 1,362 to 1,591 | 2,740 to 3,220 | 20.1 to 22.0, once 15.3 |
| ... C1 only | 292 to 373 | 978 to 1,286 | 2,420 to 3,290 | 23.7 to 27.3 |
| ... **C2 for the UDF's classes only** | 357 to 393 | 1,065 to 1,203 | 2,660 to 3,000 | 21.6 to 22.9, once 25.8 |

For `counts`: 588 ms to ask for work without the cache and 383 with it; a final 1.2 µs per record with
C2, 1.5 with C1 only, and 2.1 with C2 for UDFs only.

## Decision

- **An AOT cache, trained on the deployed plans.** Routers send their plans to launchers, so the
  cache holds the UDF's classes and profiles, and the product needs no built-in training query. It
  gains 200 to 300 ms. Training takes a few seconds once per set of plans.
- **C2 only for user code, if a plan calls a UDF.** It starts like C1 and ends within about 10% of
  full C2. C2 on the engine cost over one CPU-second per worker, which with 400 workers is the whole
  worker pool for 2.5 s. The price is about 1 µs per record, so a very cheap UDF needs up to twice
  the workers. Plans without UDFs, and resident executors, keep C2 for everything.
- **A warm-up of one run plus 15 ms.** Without any, the worker asked for work about 160 ms sooner but was
  useful no sooner (388 against 368 ms), and its first task would hold up a window.
- The JNI binding of zstd with its library unpacked once, the serial collector, and a class path of
  eight jars come from probes made before this code. Their separate gains were not measured again.

The result was 222 ms with two cores and 400 ms with one: the goal is met only where a start finds a
spare core.

## Generated classes

The AOT cache does not hold the classes that method handles generate at run time. The class loading log
of a worker on one core showed three sources. Medians of five starts, side by side, at a load average of 13 to 30:

| Source | Change | Effect |
|---|---|---|
| `Method.invoke` of the UDF | `jdk.reflect.useNativeAccessorOnly`, for workers only | Asks for work after 281 to 297 ms instead of 349 to 372; 120 ms less CPU outside tasks. No change in the final cost was visible in the noise |
| A pattern switch in the plan's encoding | `instanceof` | One class less; not timed by itself |
| `Address.equals`, a record's, which the choice of a node had just introduced | Strings | Connected after 143 ms instead of about 190 (not side by side) |

Without the synthetic warm-up the CPU outside tasks is 460 instead of 510 ms, and the worker is useful
after 270 instead of 285 ms, having done a task by then. It is skipped only when there is a backlog.

Tried and not kept: transparent huge pages (10 to 30 ms sooner, but a page fault may then wait for
compaction), a 4 MB young generation, less C1 inlining, higher compile thresholds, no background
compilation, and less profiling. None of the last five was clearly outside the noise.

A later series on one core, two medians of five starts each, found no gain either. The worker asked for work after 242 / 258 ms; without uncommon traps after 260 / 259,
without C1's profiling after 252 / 247, and without on-stack replacement after 361 / 371. Only four classes are still loaded from outside the cache.

## Wrong guesses

- We expected class loading to dominate. After the cache, the JIT compiler does. With the cache alone
  the first 24,000 records took *longer* than without it, probably because the trained profiles
  start C2 earlier.
- The first warm-up was limited by CPU time alone. Loading the model used the whole budget in one
  run, whose 900 µs per record became the cost estimate, and a starting cluster launched workers at
  normal load (160 on eight machines). The first run is now untimed.
