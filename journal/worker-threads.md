# Workers as threads of one process

**Problem.** On the reference cluster, a step and a kill of all workers had a worst window of about 900 ms, against a limit of 500. Both [wait for workers](last-tasks.md#what-remains), and each host started up to eight JVMs at once.
Times below are in ms.

## The floor

| After a step | Floor | At first | Now |
|---|---|---|---|
| Launch | 70: the producers' linger, a commit and three samples | 130 | 120 |
| Injected delay, mean | 200 | 200 | 200 |
| JVM until the worker is connected | 70, a bare JVM with the cache on those hosts, estimated | 200 | 160 |
| Until the hosts deliver as if at full speed | 40, the model's initializer and one compilation | 290 | 265 |
| **Full speed** | **380** | **820** | **745** |

The 128 cores then deliver 4.3 million records/s, the resident executors 0.45 million until then, and a window needs about 100 more after its last task.
So a window that ends `t` after the step is late by about `0.9 x full speed + 100 - 0.3 t`. The limit of 500 needs full speed after about 480, and the goal of 300 is below the floor for an early window.

## Design

A worker stays one task thread with its own key, connections and lease, so routers, costs and limits count as before. Only the launcher packs them into processes.

| Question | Chosen | Rejected |
|---|---|---|
| A UDF's static state | A class loader per worker. The manual asks for determinism, never for thread safety, and a static `SimpleDateFormat` has been correct | One loader, as Flink's slots have. It is what a jar gets with `Spillway-Thread-Safe` |
| JNI, `TimeZone.setDefault`, file locks | Each class's constant pool is checked before it is defined. A hit ends the process, and later workers get one each. The training run usually finds it first | A check of the whole jar, which any large library fails. A proof that a class is stateless, which would cover only small models |
| The system class loader | One for the process, which serves resources. A class from it is a hit | Switching it at each call, which races |
| Poison records and I10 | Unchanged: only fresh resident executors give evidence. The other workers' tasks are retried there, and sharing pauses for 30 s | |
| Heap | The sum of the workers' limits. A process takes its workers once, so leaked classes stay within it | |
| A paused process | It gets no further worker after 250 without a heartbeat | |
| The injected delay | The process waits for its first request's delay, and each worker for its own too | Spawning after the shortest of eight delays, which would have taken 80 from the stand-in |

A killed process costs each router about one worker, because routers rotate through the hosts.

## One host

`WorkerStartUpBenchmark` with 8 workers on 8 cores of a quiet machine, medians of five interleaved starts. Its router answers at once, and 12,000 records need 190 at full speed.

| | Connected | First result | 12,000 records | CPU outside tasks, per worker |
|---|---|---|---|---|
| A process per worker | 153 | 277 | 568 | 334 |
| One process | 95 | 257 | 512 | 100 |
| ... with one class loader | 98 | 177 | 431 | 87 |
| ... with C2 for the engine too | 93 | 279 | 571 | 176 |
| ... with C1 alone, which ends 8% slower | 95 | 213 | 465 | 81 |
| ... without the JVM's check of the AOT cache | 73 | 236 | 478 | 99 |

Each copy of the UDF is initialized and compiled separately, and interpreted threads contend for the counters of shared methods: a first task took 100 to 210 of CPU time, against 45 in a process of its own.
An earlier compilation of loops, without feedback from the queue's length, took its mean from 164 to 114 on a noisy machine. More compiler threads, a larger heap, huge pages, no relocation,
no replay of the profiles and lower thresholds for C2 were within the noise. No background compilation, and no on-stack replacement, were slower.

Each kept change in turn, on a slower machine, where 12,000 records need 260. Each cell has three series, as medians of five interleaved starts.

| | First result | 12,000 records |
|---|---|---|
| A process per worker | 354 / 340 / 352 | 744 / 750 / 755 |
| One process | 326 / 320 / 326 | 653 / 633 / 639 |
| And loops are compiled early | 267 / 237 / 265 | 618 / 553 / 618 |
| And the launcher checks the cache | 248 / 209 / 233 | 601 / 543 / 570 |
| And the warm-up during the handshake | 242 / 216 / 253 | 585 / 540 / 585 |

The warm-up gains nothing here, where the router answers at once. It takes the first task's CPU time from 90 to 35. Training the cache with the engine limited to C1 was slower: 638 / 575 / 630.

## The reference cluster

One run per row, with `--ramp 0` and a trace of every task. The kills come 70 before a window's end. The machines' load differs between rows.

| | Step | All workers killed |
|---|---|---|
| A process per worker | 905 | 900 |
| One process per host | 953 | 859, 803 |
| ... with one class loader | 938 | 911, 816 |
| One process per host, and the first five changes below | 665 | 709, 580 |
| All six, on busier machines, with ordinary windows of 200 instead of 110 | 785 | 679, 699 |

**Sharing alone gained nothing.** The workers were warm sooner, and then waited. With one class loader, 90 were ready while 30 to 50 cores were in use. A node's main loop ran for 44% of the time and waited
as long for a core, so it handled results in groups 40 to 100 apart. A new worker had one credit and a task of 10, and the other three pieces of that task went to warm workers. Workers that were idle for that reason dialed
seven borrowers each, which cost the same nodes 900 handshakes.

| Change | Evidence |
|---|---|
| In a backlog a new worker gets two full tasks at once, and a faster task replaces its slowdown | Its first task had made it look slow for three more, so it ran the next window while the late one waited |
| Resident executors are spared as soon as enough workers have connected | They took 1.4 of the node's 4 cores, for a tenth of the throughput |
| A worker dials no borrower for 600 | The handshakes above |
| A worker runs the oldest input of all its routers first | Last tasks had waited up to 190 behind other routers' newer ones |
| A worker warms up during its handshake, and the launcher checks the AOT cache while the JVM starts | A first task went from about 100 µs per record to 40 |
| A speculative job survives the first loss of a worker | A kill left 70,000 records of the window per node, where 35,000 were missing |

The first five were measured only together.

## Less compilation at the start

The compiler's log showed C2 at work on the initializer's loop and on two loops of the function, for each of the eight copies of the UDF, before the function itself. The initializers also ran JDK methods inlined with one shared profile.
`WorkerStartUpBenchmark` with 8 workers on 8 cores, three such sets at once. Each cell has their medians of three or four interleaved starts. Times count from the connection, and the second host had more steal time.

| Host | Options | First result | 12,000 records | CPU outside tasks | Final µs per record |
|---|---|---|---|---|---|
| 1 | Before | 138 / 136 / 155 | 499 / 500 / 503 | 192 / 190 / 193 | 22.3 to 23.3 |
| 1 | C1 alone | 71 / 69 / 72 | 395 / 397 / 398 | 111 / 109 / 112 | 23.1 to 24.9 |
| 2 | Before | 182 / 187 / 169 | 604 / 582 / 608 | 212 / 209 / 205 | 25.1 to 25.5 |
| 2 | C1 alone | 110 / 87 / 111 | 522 / 477 / 493 | 131 / 132 / 136 | 26.4 to 26.8 |
| 2 | C2 takes a loop only after 20 million iterations, and no initializer | 181 / 151 / 177 | 572 / 555 / 591 | 217 / 207 / 200 | 25.4 |
| 2 | **And C1 inlines no JDK method into user code** | 146 / 128 / 140 | 563 / 526 / 562 | 172 / 159 / 159 | 25.1 to 25.5 |

The product forbids that inlining only in initializers, because C2 needs the profiles elsewhere. A worker also runs its first synthetic task before it confirms a plan: a fifth of the workers had kept their first real task waiting for 60 to 230.
These two were timed only together, on [different clusters](last-tasks.md#the-window-after-a-kill-of-all-workers). From the connection to the first result took 183 instead of 222, and a worker did 3,500 records in its first 300 instead of 2,500.

**C1 alone would gain another 50, and was rejected.** It costs this UDF only 5 to 7%, but code that needs inlining or vectorization could cost a multiple, and synthetic input cannot tell which kind a customer has.

Within the noise or slower: no profiling in C1, lower thresholds for C2, nine compiler threads, `AOTCompileEagerly`, `SkipTier2IfPossible`, `Tier3DelayOn=0`, huge pages, and a cache that was trained with C1 alone.
That cache also keeps one worker's copy of the UDF in C1 for ever.

## The heap of a shared process

With `fraud` and `sellers` together, a process stopped its workers for 12% of the time. It had the initial heap of one worker, whose survivor space of 2 MB was too small for eight running tasks. Each collection promoted them to memory
that was never touched, which costs 4 ms per MB on those machines. The same benchmark with that plan and 216,000 records per worker, two series:

| Young generation | Collections | Their total time | Heap at the end | Until the last record |
|---|---|---|---|---|
| 21 MB, survivors 2 | 90 | 557 / 558 | 324 MB | 7,689 / 7,997 |
| **48 MB, survivors 12** | 64 | 130 / 136 | 16 MB | 7,204 / 7,156 |
| 96 MB, survivors 16 | 24 | 73 / 71 | 15 MB | 6,957 / 6,879 |

The product has 43 MB for eight workers. The last row would touch 40 MB more at the onset, when the hosts have no time for it.

## A scaler that mismeasured pulses

The changes flipped `PoolAssignmentsTest`, whose workers had oscillated between 2 and 8 before too. Input that arrives every 100 looked like a series of stalls, whose records were dropped from the rate,
so a demand of 5 cores was measured as 1 to 3.6. They now count in the empty samples. That showed a second fault: a node with several UDF pools relied on borrowing workers, which it cannot do.

## Wrong guesses

- That the JVMs' start was the limit. It was a third of it, and hid the routers'.
- That the simulator would show these effects. One of its records stands for 32 events, so its links and main loops do not queue.

## What remains

- The nodes are saturated at the onset, so each of a worker's four round trips takes 20 to 40. Tasks that followed the plan without its confirmation would mostly wait for the UDF's initializer.
- Each worker still compiles its own copy of the UDF on a full host. One class loader gains 80 on one host, and needs the jar's declaration.
- A ramp is detected after about 170. An earlier launch [costs false ones](scaler.md#detecting-a-rise).
