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

## A scaler that mismeasured pulses

The changes flipped `PoolAssignmentsTest`, whose workers had oscillated between 2 and 8 before too. Input that arrives every 100 looked like a series of stalls, whose records were dropped from the rate,
so a demand of 5 cores was measured as 1 to 3.6. They now count in the empty samples. That showed a second fault: a node with several UDF pools relied on borrowing workers, which it cannot do.

## Wrong guesses

- That the JVMs' start was the limit. It was a third of it, and hid the routers'.
- That the simulator would show these effects. One of its records stands for 32 events, so its links and main loops do not queue.

## What remains

- The nodes are saturated at the onset, so each of a worker's four round trips takes 20 to 40. Tasks could follow the plan without waiting for its confirmation.
- Each worker still compiles its own copy of the UDF on a full host. One class loader gains 80 on one host, and needs the jar's declaration.
- A ramp is detected after about 170. An earlier launch [costs false ones](scaler.md#detecting-a-rise).
