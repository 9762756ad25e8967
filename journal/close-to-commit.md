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
