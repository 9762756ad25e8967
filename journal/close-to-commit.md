# From a window's close to its commit

## Problem

On 8 separate nodes at 3 million events/s of `fraud`, a window committed 119 ms after its end: exchange 59 (which waits for the slowest
node's last tasks), merge 10, result replication 12 and commit 19. After the leader was killed, the lanes were covered 400 ms after the fence,
because the survivors recomputed up to a second of its input.

## Options

| Option | Verdict |
|---|---|
| Stream pieces of a cover unit to the owners | A merged piece cannot be taken back when its node dies, so owners would have to rebuild tables. Not built |
| End slices 600 and 200 ms before the window (kept) | The same effect from the sequencer alone. A piece is a cover unit, so the exactly-once rules are unchanged |
| Back up a node's contributions to itself, and recompute only on demand (kept) | Without it early slices save no recomputation, because the dead node's own key groups need all its input |
| Prefetch a lane's chunks | Built, then removed: the router's read-ahead does the same |
| Aggregate the last chunks before they commit (kept) | Takes replication and commit out of the last tasks' path |
| Separate threads for combining, top-k and encoding (kept) | Candidates no longer queue behind a large result. Not measured apart from early slices |
| Run short steps on the main loop (kept) | See the profile below |
| zstd level -1 for results | 95 ns per row instead of 146, and 21% more bytes. About 1 ms per window; not taken. Levels -3 to -20 are no faster for 1.6 to 4.7 times the bytes |
| Encode one group's rows on several threads | Not built. More key groups than nodes use the same threads |

## Profile after the close

Three nodes on three contended cores, `counts` at 300,000 events/s, one run, means in ms.

| Step | Wait for the thread | CPU | Wait for the main loop |
|---|---|---|---|
| Split the last slice | 1.4 | 0.4 | 1.4 |
| Select top-k candidates | 5.0 | 0.8 | 3.6 |
| Rank and encode them | 1.1 | 0.4 | 1.7 |
| Sort and encode 19,000 rows | 3.5 | 8.2 | 3.1 |

We had guessed that these stages were CPU time. For all but the last, the two wake-ups cost several times the work.

## Each change's gain

A quiet 32-core machine, 8 nodes with one core each, `fraud` from 40,000 to 600,000 events/s, the four variants in turn, three runs each, all
exact. A follower is killed 50 ms before a window ends. Each row adds to the one above. Times are in ms; the stage means include the kill.

```sh
benchmarks/run --warm-up 10 --lead 6 --hold 20 --tail 1 --kill-node 33:follower   # the kill was delayed to 950 ms past the second
```

| | Median window, normal load | Median window, peak | Mean `last_tasks` | Mean close to commit | Worst of the 4 s after the kill | Recomputed records |
|---|---|---|---|---|---|---|
| None, but with the backups | 66 / 67 / 51 | 96 / 100 / 102 | 46 / 28 / 34 | 116 / 85 / 88 | 243 / 194 / 202 | 70,606 / 65,451 / 74,177 |
| Early slices and threads | 55 / 52 / 45 | 105 / 89 / 92 | 24 / 23 / 22 | 81 / 75 / 71 | 161 / 110 / 117 | 6,807 / 12,546 / 12,427 |
| Speculative chunks | 53 / 54 / 51 | 104 / 94 / 85 | 25 / 13 / 17 | 106 / 64 / 69 | 205 / 161 / 124 | 8,222 / 12,412 / 11,778 |
| Short steps on the main loop | 45 / 44 / 42 | 99 / 100 / 100 | 24 / 18 / 16 | 90 / 78 / 73 | 126 / 127 / 96 | 10,104 / 12,913 / 12,668 |

The first runs of the first and third rows had a busy host. Node CPU was 90 to 106 s in every run, with no order. Nearly every speculative chunk was used.

- Recomputation fell sixfold, and normal load gained about 20 ms in all.
- **The median window at the peak did not improve on this machine.** The mean node finishes its tasks sooner, but a window waits for the slowest: `slowest_node` was
  44 to 71 ms with the changes and 60 to 87 without. We suspect the 23 to 29 workers that share 18 cores, but did not confirm it.
- Speculation lowers `last_tasks` by 5 to 10 ms in the two quiet runs. Its effect on a window's delay is within the noise here, where replication and commit
  take 8 ms. They take 28 ms on separate machines, where it was not measured alone.

On separate machines, one run before and one after early slices and threads, with other changes between them: merge 10 and 4 ms, split 3 and 1, close to
commit 119 and 98. A second run after them had 118. Uniform keys and 32 nodes were not measured again.

## The slowest node's last tasks

On separate machines the slowest node sent its part 46 ms after a window's end, and after 6 ms with idle workers.

We ran the production router in virtual time, in a throwaway variant of `RouterFixture`: 250 producers that change node every 1,500 records,
21 µs per record, round trips of 3 ms, 24 ms from seal to commit, speculation, and tasks that take 1.25 times their CPU time on workers and 1.5 times on resident executors.
The figure is the time from the window's end until the slowest of eight routers is covered, as the mean of 100 windows. It cannot be below 14 ms,
when the closing entry arrives. Each row has only the changes that it names.

| Option | ms | Tasks/s | Worker-seconds per task CPU-second |
|---|---|---|---|
| Before: a task takes a third of the time left, and at least 6 ms | 46 | 275 | 1.72 |
| An eighth | 37 | 324 | 1.72 |
| **An eighth, and at least 10 ms** | 36 | 292 | 1.71 |
| A twelfth | 34 | 372 | 1.72 |
| A target utilization of 55% instead of 60% | 38 | 276 | 1.88 |
| Speculation for 150 ms instead of 70 | 43 | 348 | 1.71 |
| No hedging | 45 | 275 | 1.72 |
| A second task goes to the worker that will finish first | 45 | 275 | 1.72 |
| The chosen row, and idle resident executors take tasks in a window's last 300 ms | 26 | 292 | 1.76 |
| The same, with resident executors that take 2.6 times their CPU time | 35 | 293 | 1.73 |

We had blamed only queueing. A part was the tasks' size: the router's time lags by a commit, so a 40 ms task that was cut "120 ms" before
the end and waited behind another was still running at the close. The lower utilization would put the measured cost of 1.81 at about 1.98, too near the limit of 2.

The one-machine profile on a quiet 32-core machine, `benchmarks/run --warm-up 10 --lead 20 --hold 25 --tail 1`, four runs each in turn, all exact.
"Before" is `710f4c5`. "After" also has the [shorter collection pauses](cold-nodes.md) and the new rule for [slow nodes](slow-nodes.md).

| ms | Before | After |
|---|---|---|
| `slowest_node` | 23 / 21 / 28 / 21 | 11 / 14 / 14 / 10 |
| Burst p50 | 93 / 89 / 94 / 98 | 74 / 81 / 76 / 79 |
| Burst p99 | 185 / 141 / 182 / 136 | 164 / 151 / 134 / 138 |
| First 10 s, p99 | 191 / 145 / 187 / 138 | 170 / 156 / 139 / 145 |
| Normal load, p99 | 113 / 118 / 121 / 101 | 100 / 96 / 100 / 96 |
| Nodes' CPU-seconds | 126 / 124 / 130 / 134 | 130 / 131 / 122 / 128 |
| Worker-seconds per task CPU-second | 1.92 / 1.92 / 1.95 / 1.93 | 1.97 / 1.96 / 1.95 / 1.92 |

The p99 of so short a burst is its worst window, and its change is within the noise.

**The resident executors' help was built and removed.** In three runs each with `--lead 10 --hold 35`, `slowest_node` was 15 / 13 / 15 ms without it and 8 / 16 / 12 with it, and
the burst p99 was 216 / 115 / 151 and 114 / 173 / 159. The model's gain needs free cores on the node, and it could not be measured on nodes that have them.
