# The last tasks of a window

**Problem.** On busy separate machines, the time from a window's end to the last contribution was 86 to 121 ms for the mean event, and 383 to 747 for the slowest 1%
([where-the-time-goes.md](where-the-time-goes.md#the-second-table-busy-machines)). Times below are in ms.

## What those runs show

| Observation | Source |
|---|---|
| From second 2 to 6 of the burst, most worker hosts were idle for under 15% of the time, and four lost 30 to 74% to their hypervisor. The 34 to 41% of idle time is the mean of the whole burst | CPU samples of two runs |
| Nodes without steal time were also about 100 late in those seconds, and the starved ones 260 to 850 | Timelines |
| Many last tasks ran on a borrowed worker, for 150 to 300 instead of 40, without a hedge | The nodes' logs |
| A host on which four workers start is 75% busy for a second | CPU samples of a later run |

A chunk's last task passes the main loop, the node's network threads, the worker host's, the worker's reader and its task thread, and the same way back. To use a worker that it had lent,
a router needed a second round trip. So a starved router fed its workers late, they lent themselves to the others, and it could not borrow any, because it needed longer than the 20 ms for which a lease waits.
Borrowers also knew nothing of a worker's speed, and the workers that an owner leaves idle near a window's end are its slowest.

## Method

`bin/simulate burst` models those machines. It takes 20 CPU-seconds per run, so most options ran in a throwaway variant with eight production routers, the same CPU model, and neither log nor engine.
Its figures are the slowest router's last task: the mean window / the mean of each seed's worst window, over 12 to 20 seeds. Near-identical settings differed by up to 15%.
`HARSH` has more steal time than `BUSY`, and its hosts are saturated for 4 s. The variant and the rejected options were not kept.

## Each change

The rows were measured at different stages of the work, so compare only within a row.

| Change | Case | Without | With |
|---|---|---|---|
| **Leases go to the oldest input**, also during a task | First 5 s, `BUSY`; `HARSH` | 201 / 428; 462 / 717 | 171 / 336; 371 / 553 |
| **Routers rotate through the hosts in one order** | First 5 s; after 7 s | 196 / 376; 47 / 84 | 141 / 337; 36 / 73 |
| **A worker reports its speed with the lease** | First 5 s | 157 / 354 | 136 / 312 |
| **Speculation for 200 instead of 70** | After 7 s | 61 / 97 | 47 / 84 |
| **Tasks are sized by the window's end**, also in closed jobs | Tasks per router and second | 313 | 277 |
| **An owner sends to a lent worker, and a borrower has two credits.** Both remove a special case | `HARSH`; messages per router and second | 263 / 455; 1,184 | 256 / 424; 1,082 |
| **Hedges by the predicted finish**, against none | First 5 s | 224 / 435 | 171 / 336 |
| **A step is detected from three samples of 20** | First launch, in `ScalerTest` | Within 105 | Within 70 |

## Together

These runs have the first seven changes.

| | Before | After |
|---|---|---|
| `bin/simulate burst --shapes RAMP --machines BUSY --seeds 4`: mean window; median and maximum of the worst | 183; 595, 721 | 89; 382, 386 |
| Its last contribution | 155; 568, 694 | 53; 272, 315 |
| Worker-seconds per task CPU-second; wasted CPU time | 1.72; 3.9% | 1.69; 2.7% |
| Reference cluster, one run each: last tasks of the mean event, and of the slowest 1% | 32, 139 | 17, 58 |
| Its p50, p99 and worst window | 187, 405, 314 | 154, 372, **668** |

The two cluster runs had different steal times, and other changes lie between them. The 668 was the first window, which ended 680 after the ramp began. Its slowest node was saturated, and we
estimate that it had a CPU-second of backlog, which only its workers could drain. They were launched after 260, and need about 650 more for a first result.

On one 32-core machine with a round trip of 2, a step from 35,000 to 525,000 events/s had a worst window of 3,689 / 1,086 / 883 before and 964 / 1,247 / 1,007 after, and a kill of all workers 3,192 / 877 / 560 and 802 / 1,456 / 712.
That build also had the step's detection, and a warm-up for every worker. The figures followed the machine's own steal time, and show no gain.

A ramp on such a machine, while it had so much steal time that both builds were overloaded, had a burst p99 of 12,509 / 9,830 before, with one run timed out, and 6,775 / 4,588 / 5,452 after.
The earlier build met more steal time in each pair, so this shows no gain either.

## What gained nothing

| Option | Result |
|---|---|
| Four or eight credits, paced by the predicted finish; tasks that grow with the round trip; a result counts as overdue only if later ones arrive | 265 / 485 and 269 / 476 against 256 / 424 in `HARSH`. Once leases follow the input's age, a starved router gets its throughput from more workers |
| Smaller tasks for slower workers | 171 / 336 against 167 / 346, with 24% more tasks |
| Tasks of 5 near the close; the fastest instead of the least recently used worker | Within the noise |
| Bolder hedges, which come close to sending each last task twice | 155 / 347 against 136 / 312, and 10.7% of the CPU time wasted. Saturated hosts have no room for copies |
| A quarter more workers at the onset | 208 / 506 against 196 / 376 |
| Resident executors take tasks throughout the burst | 180 / 343 against 196 / 376 at first, and 54 / 104 against 47 / 84 later |
| A unit is hedged 25 after the others have arrived; and late nodes take shards too | In the simulator's first 2.5 s, a mean window of 166 and 195 against 140 |
| A worker warms up also during a backlog | Equal in the model, and later in the quietest pair of real runs |
| JVM options for workers: more compiler threads, other thresholds, huge pages, no checksum of the AOT cache | On two idle cores, 12,000 records took 440 to 552, against 442 and 495 without |
| Training the AOT cache with C1 alone for the engine | 75 to 85 less CPU time outside tasks, of about 400. Not built: resident executors and plans without UDFs share that cache, and need C2 |

## Leaving cores to the compilers

`005dd72d` launched the first workers on only 70% of the hosts' cores, and the others 1.2 s after those were ready. **It was reverted.** The table has the worst window in the models, and successive windows on real machines.

| | Without | With |
|---|---|---|
| Routers alone: quiet step; all workers killed | 894; 637 | 501; 405 |
| `bin/simulate burst`, median of 3 seeds, whose first column also lacks the other changes | 711; 585 | 538; 604 |
| Reference cluster, one run each: step | 1,017, 600, 78 | 953, 740, 263 |
| All workers killed | 767, 583, 131 | 677, 685, 637, 308 |

The second cluster run had more steal time. But its hosts were 17 to 20% idle for 1.5 s while the backlog waited, against 10% in the first. A real worker needs only one core from about 0.4 s after it is ready,
so the model's 1.6 cores last too long. A shorter wait was not tried on real machines. **Neither build meets the limit of 500.**

## The window after a kill of all workers

Two reference clusters ran `--ramp 0` with a kill 70 before a window's end every 5 s, and a trace of every task. The build switched its variant at each kill. Both runs were exact.

| After the kill, on the first cluster | Median, or range of the nodes |
|---|---|
| The window's remaining input | 25,000 to 45,000 records per node, of which the resident executors compute 27,000 |
| The last launch | 50 |
| From a launch to the connection | 321, of which 200 are injected |
| From there to the first result | 222: 65 until the plan is confirmed, and a first task that takes 70 longer than a warm one |
| The last task, after the window's end | 270 on a typical node, and 440 on the slowest |
| From there to the subscriber | About 100 |

A typical node finishes without its workers. The slowest one has more input or slower executors, and then waits for a full task of 40 that a cold worker needs 100 to 230 for.

| Variant | First cluster | Second, slower cluster, with the [faster start](worker-threads.md#less-compilation-at-the-start) |
|---|---|---|
| No change | 520 / 566 / 567 / 573 | 759 / 654 / 618 / 585 / 569 |
| **Tasks of an ended window are its waiting input divided by the executors' slowdowns, and at least 10** | 430 / 496 / 537 / 585 | 582 / 612 / 468 / 661 / 488 |
| And resident executors are not spared from that window | 549 / 510 / 537 / 544 | 705 / 429 / 645 / 540 / 642 / 660 |
| And a worker's first task is predicted 50 later, against the input of all the window's jobs | 542 / 453 / 592 / 611 | |

The second row gains 44 and 75 in the mean, which is about twice the standard error. **The limit of 500 is still missed in most kills.** The step took 655 on the first cluster and 631 on the second, both without a change.

The measured variant summed over all executors. That also shrank the tasks of a recomputation, whose read-ahead counts tasks, and failed `FailoverTest`. The product sums over the cold workers only, and that form did not run on a cluster.

In half of the kills, nodes also computed shards for a straggler, which added up to as much input again. Those windows were not later than the others (546 against 530, and 607 against 595), so the hedges are unchanged.

## Wrong guesses

- We took the starved router's round trip for a limit of its throughput, and built a window that covers it. The cause was who gets a worker when all are busy.
- We expected earlier and bolder launches to help. A start costs more CPU time than a worker contributes in its first second.

## What remains

The first window of a burst, a step and a kill all wait for the same thing: the injected delay, about 450 for a JVM's first result, and about half a CPU-second of compilation per worker.
[worker-threads.md](worker-threads.md) continues with that, and [recomputation.md](recomputation.md) with the shards after a leader's fault.
