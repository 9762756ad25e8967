# What limits a 2-core node

**Goal:** `counts` at 3 million events/s on eight separate 2-core machines, with a p99 under 500 ms. **It is missed:** they accept 2.1 to 2.2 million.

## The roofline

Per-thread CPU time and interface counters of three nodes of `807847b`, over 20 s each, in percent of one core. A node has 200.

| | 25,000 events/s per node | Overloaded, 270,000 per node on average |
|---|---|---|
| Packets a second, in and out | 5,800 to 7,100 | 4,400 to 5,700 |
| MB a second, in and out | 15 to 16 | 70 to 133 |
| The processes and kernel threads of the network's tunnel | 43 to 56 | 47 to 62 |
| Interrupts | 9 to 12 | 10 to 15 |
| Compilers | 27 to 34 | 18 to 19 |
| The node's own threads | 22 to 43 | 33 to 36 |
| Resident executor | 4 to 8 | 14 to 34 |
| Steal time | 0 to 5 | 12 to 22 |

We had assumed that bytes are the limit. They are not: five to eight times the bytes cost the tunnel a few points more. It costs about 80 µs per packet, and packets follow
the 10 ms rounds and the producers' requests, not the events. So a node starts a burst with half to three quarters of its CPU taken. An executor needs 0.62 µs per event, or 23% at
375,000 events/s, so the sum at the goal is about 145 to 175%. At that utilization any node with more steal time or the leader's duties is late, and every window waits for it.

## Shedding is not the cause

In the overload, a node's share of the work changed 62 times in 75 s, and a quarter of the records were computed twice. We guessed that shedding two nodes overloads the other six in turn.
One run each on the same machines, with a limit on the nodes that may be shed for slowness:

| Limit | Accepted, million events/s | Changes of a share | Recomputed, million records |
|---|---|---|---|
| None may be | 2.13 | 0 | 16 |
| One | 2.08 | 34 | 18 |
| **Two, as before** | 2.11 | 50 | 16 |

Nothing was changed. Not tried here: a longer `log.chunk-interval-ms`, which has fewer rounds, and nodes that have run for some minutes and no longer compile.
