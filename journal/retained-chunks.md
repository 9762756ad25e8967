# Delay with many retained chunks

**Decision:** repair and deletion follow the changes of the chunk table, and every scan advances in short batches.

## How we knew

With 681,000 retained chunks, the acknowledgement p99 of an idle table was 481 ms. These walked all chunks, on the main loop unless stated otherwise:

| Walk | When | Now |
|---|---|---|
| Repair | Each second | Events. A full scan, 512 chunks at a time, only after a start or a change that gives the node work |
| Garbage and sparse segments | Each second | Deletion events, and 2,048 chunks a second |
| The list for the scrub | Each round | A cursor |
| Unavailable data | Each status while a node was down | Counts by set of replicas |
| The end of a drain, on Raft's thread | Twice a second | The same counts |
| A dropped view or a lowered retention, on both threads | Once; a drop of 707,000 chunks made nodes count as silent | 1,024 chunks for each entry |

A `TreeMap` would have given cursors without a class of our own, but not the order of insertion, and each lookup would cost 20 comparisons.

## Result

Three nodes with 256 key groups on an idle machine of 32 cores, restarted for each of three alternating runs. 12 HTTP producers sent to a small table for 12 s.
The changes were measured only together.

| Milliseconds | No chunks | 713,728 chunks |
|---|---|---|
| Acknowledgement p50 | 12, 13, 11 | 12, 13, 13 |
| Acknowledgement p99 | 31, 32, 26 | 31, 29, 31 |
| Median window | 50, 54, 42 | 52, 49, 53 |
| Worst window | 76, 65, 50 | 82, 76, 132 |
| Start until ready | 3,900 to 4,800 | 11,100 to 12,200 |

## What still grows

- A snapshot lists every chunk. It is encoded on its own thread, but a start decodes it. Young collections took 18 to 55 ms on a busy machine, which may explain the worst windows.
- While published results are unavailable, each status walks the histories to name their views.
- A drop still copies its chunk ids into a queue.

Our first way to fill the cluster failed: ten views with 256 key groups and five windows a second never caught up. The main loop checked every pending merge after each entry. [That is fixed](scale-simulation.md#a-backlog-of-many-key-groups).

## Bytes in flight during a repair

We suspected that 8 MiB of copies delay new results, which share their channel and their syncs. With 2 MiB, restoring 5.3 GB took 12.9 and 13.0 s instead of 9.0 and 9.9, and the worst window was 54 and 40 ms instead of 47 and 51.
So the limit stays. That was on loopback; a slow link may give another answer.
