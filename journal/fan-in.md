# Fan-in: the two-level merge against the direct merge

## Problem

At the peak, hundreds of workers produce partials for 8 owners. The merge should not get slower or more
expensive as workers are added.

| Design | During the window | At the close |
|---|---|---|
| Two-level (the product) | A worker returns each task's partial to its node, which combines it | Each node sends one contribution to each owner |
| Direct | A worker combines its own partials, and tells its node only that a task is done | Each worker sends one contribution to each owner |

## Method

`experiments/direct-merge/run` runs both designs in one JVM, with the product's engine and transport over
loopback TCP. Each of 8 nodes has a main loop and a compute thread, and each worker is a thread.

- The window is 3,000,000 testkit events from the peak of the burst, under the three views of `curio.sql`,
  with 1,000,000 products. It is cut into 2,576 tasks as the router cuts the `fraud` workload: 1,428
  events, falling to 214 at the end. Tasks are executed beforehand, and their partials are replayed in
  real time.
- The close is the moment when each node's last task has been executed. The results are the encoded rows
  of all views, top-k included. Every round's results are compared byte for byte with those of a single
  table. Committing them is not included.
- Node CPU is the CPU time of the 16 node threads, without garbage collection. Messages, bytes and rows
  are all that enters a node, from workers and from nodes, itself included.
- Real workers would split their tables in parallel, so the clock starts after the splits and the median
  split is added once: 0.1 to 0.4 ms with skewed keys, 0.4 to 3.6 ms with uniform keys.

A cell lists three runs, each in a new JVM with a new seed, and each the median of 5 rounds. The designs
alternate. Traffic is from the first run; the others are within 1%. Everything shared 7 cores of a 32-core
AMD EPYC virtual machine whose load average was 16 to 38, so **CPU times and counts are more reliable than
delays**. The two-level delay should not depend on the worker count, and its spread shows the noise.

## Skewed keys

| Workers | Design | Messages | MB | Rows, thousands | Node CPU, ms | Busiest node after the close, CPU ms | Close to results, ms | Worst round, ms |
|---|---|---|---|---|---|---|---|---|
| 50 | Two-level | 2,656 | 8.6 | 1,632 | 627, 432, 514 | 16, 15, 16 | 26, 60, 28 | 38, 65, 29 |
| 50 | Direct | 2,992 | 2.8 | 546 | 231, 196, 207 | 16, 13, 15 | 31, 49, 29 | 43, 56, 39 |
| 100 | Two-level | 2,656 | 8.6 | 1,632 | 594, 491, 524 | 16, 14, 15 | 26, 37, 27 | 29, 53, 34 |
| 100 | Direct | 3,392 | 3.2 | 619 | 213, 205, 195 | 16, 15, 14 | 23, 27, 27 | 26, 38, 37 |
| 200 | Two-level | 2,656 | 8.6 | 1,632 | 547, 486, 550 | 15, 14, 14 | 21, 24, 26 | 22, 26, 41 |
| 200 | Direct | 4,192 | 3.7 | 704 | 251, 215, 216 | 18, 16, 16 | 29, 30, 31 | 32, 35, 46 |
| 400 | Two-level | 2,656 | 8.6 | 1,632 | 541, 496, 518 | 15, 14, 14 | 19, 24, 25 | 20, 29, 30 |
| 400 | Direct | 5,792 | 4.3 | 806 | 246, 226, 315 | 21, 20, 35 | 36, 46, 102 | 48, 47, 201 |

## Uniform keys

| Workers | Design | Messages | MB | Rows, thousands | Node CPU, ms | Busiest node after the close, CPU ms | Close to results, ms | Worst round, ms |
|---|---|---|---|---|---|---|---|---|
| 50 | Two-level | 2,656 | 56.6 | 11,169 | 2732, 2477, 2556 | 178, 176, 164 | 220, 210, 286 | 234, 257, 397 |
| 50 | Direct | 2,992 | 29.9 | 5,912 | 1332, 1283, 1378 | 172, 168, 179 | 236, 255, 244 | 287, 267, 313 |
| 100 | Two-level | 2,656 | 56.6 | 11,169 | 2759, 2490, 2876 | 184, 164, 185 | 224, 220, 236 | 245, 236, 264 |
| 100 | Direct | 3,392 | 30.4 | 6,000 | 1547, 1336, 1456 | 188, 170, 188 | 270, 524, 262 | 304, 997, 288 |
| 200 | Two-level | 2,656 | 56.6 | 11,169 | 2693, 2215, 2632 | 174, 158, 186 | 231, 278, 233 | 252, 366, 273 |
| 200 | Direct | 4,192 | 30.6 | 6,045 | 1471, 1238, 1407 | 192, 174, 181 | 272, 443, 274 | 296, 715, 286 |
| 400 | Two-level | 2,656 | 56.6 | 11,169 | 2696, 2292, 2907 | 167, 163, 190 | 221, 330, 237 | 249, 427, 288 |
| 400 | Direct | 5,792 | 30.8 | 6,067 | 1441, 1240, 1651 | 195, 172, 221 | 253, 228, 353 | 255, 249, 408 |

## Reading

- **The direct merge needs about half the node CPU**, at every worker count. A node saves about 0.04 of a
  core with skewed keys, and 0.15 with uniform keys. It also receives a third to a half of the bytes.
- **Its work after the close grows with the workers.** The owners receive 3,200 contributions at 400
  workers, against 64. With skewed keys the busiest node then needs 20 to 35 ms instead of 14 to 15 ms, and
  results were later in all three runs, at 200 and at 400 workers. At 50 and 100 workers the direct merge
  was about as fast, or faster.
- The two-level merge does not depend on the worker count, because the router sizes tasks by their cost.
- With uniform keys neither design combines much before the exchange: a node's 375,000 events name about
  310,000 products (the expected value). An owner then needs 160 to 220 ms of CPU after the close in either design, which alone
  takes the whole 200 ms target. That case needs more owners or compute threads, not another topology.
  [close-to-commit.md](close-to-commit.md) has what followed.

We had guessed that the direct merge would send the nodes more rows, because small tables combine less.
It sends fewer. In the two-level merge each row of a task enters a node too, and that is most of its cost.

The harness favors the direct merge in three ways. On loopback the sender pays for most of a packet's
kernel work. One thread per node sends the closing messages, so no worker has to be told of the close and
wake up. And no worker is slow or dies.

## What the direct merge would need for exactly-once

1. **A task is not finished when it is answered.** Its rows stay in the worker until the close, so the
   router must track every task of every worker until the result commits.
2. **A death loses the worker's whole share of the window**, not one or two tasks. A death or a pause at
   the close means up to a window's length of CPU to repeat, after a timeout. Every window waits for the
   slowest of 400 processes, and a hedge cannot help, because the state has no second copy.
3. **A worker can die after reaching some owners.** Each contribution must name its tasks, and each owner
   needs a ledger of them. A combined table cannot give a task back, so a recomputation must cover exactly
   the same set of tasks, and the router must fix that set before the worker sends it.
4. **A hedged task must enter only one table.** A worker must hold each partial apart until the router
   accepts it, which adds a round trip per task and one at the close.
5. **When an owner fails**, all workers must still hold their contributions and learn the new owner. A
   worker could not be retired until its last window had committed, or long windows would need a flush
   every second.
6. Each worker needs a connection to every node, 3,200 in all, and the handshakes fall into its start-up.

## Verdict

We keep the two-level merge. The direct merge wins on node CPU, by about 1% of a 4-core node with the
reference keys and 4% with uniform keys. With the reference keys it loses on delay from 200 workers on, even
without faults, and it puts state on the processes that we expect to die. It would deserve another look if node
CPU limited a workload with nearly unique keys.
