# Shared workers

**Problem.** A worker belonged to one router. Four sticky producers move their input from node to node, so one node had a backlog
while the others' workers were idle, and nodes launched workers at normal load.

**Design.** A worker connects to up to eight routers, and lends an advisory lease to one that asks while it is idle. The worker decides,
so a stalled node holds none. The scaler follows the cluster's demand, and routers choose executors by predicted finish time.
These three changes were only measured together.

**Method.** The one-machine profile on a quiet 32-core machine, with holds of 6 to 15 s. Each figure is one exact run, in ms.

| Four sticky producers | Burst p99 | Worst window, leader killed | Workers at normal load |
|---|---|---|---|
| One router per worker (earlier runs, on a shared machine) | 170 / 360 / 1,369 | 3,376 | up to 4 |
| Shared workers | 174 / 244 | 213 | 0 |

## Killing every worker

A task of a killed worker was retried on another one whose connection had not closed yet. Two losses make a task's records suspects, which stops
borrowing and hedging for the plan. Three lost attempts also separated the scans. We found both by reading the code, and changed them together.

| | Worst window |
|---|---|
| Retry anywhere | 1,223 / 1,274 / 1,022 |
| **First retry on a resident executor; separate only with a suspect** | 558 / 880 / 639 |

## A step with no ramp

Three seeds. Only the first two rows were run alternately on one machine.

| | Worst window | Windows over 300 ms | Records hedged on other nodes, thousands |
|---|---|---|---|
| One router per worker (354d7a4) | 1,041 / 747 / 557 | 3 / 2 / 2 | 0 |
| Shared, with [less separation](scan-separation.md) | 1,020 / 826 / 863 | 6 / 3 / 4 | 454 / 165 / 164 |
| With the changes below | 730 / 932 / 840 | 2 / 2 / 3 | 18 / 0 / 68 |
| The same on a later commit and another machine | 1,077 / 1,089 / 1,009 | 2 / 4 / 3 | 40 / 27 / 29 |

- Tasks were sized by one slice's input over all executors, borrowed ones included, so a backlog ran in the smallest tasks. The plan's backlog now counts.
- A task would not queue at a busy worker while another could be borrowed, even if all had ignored the request.
- The first nodes to catch up hedged the others' nearly finished units. A node that was just late itself now declines.

These shorten the drain, and were not timed one by one. They do not improve the worst window, which is the time until workers are useful:
about 120 ms to detect the step, 380 ms until a worker connects (200 of them injected), and then 18 JVMs that load and compile on 18 cores.

**Wrong guess:** that cold workers made the engine-heavy plan late. It was as late without workers.
