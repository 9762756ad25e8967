# Measured memory instead of predicted bounds

## The problem

A node [reserved](memory-bounds.md) the most state that a compressed batch could add, and aggregated a batch as a dry run if that bound was too high. The bound had to know every
accumulator, every function and every codec. Each gap in it ended a node or filled a disk: N26, N28, M1, M2, M3 and N303 were all of this kind. Three remained open, and a fourth was its cost:

| | |
|---|---|
| N303 | A sum that overflows a `BIGINT` took eight times its reservation |
| M3, N361 | The rows of a top-k and dead letters could not be spilled, because reservations were meant to make that unnecessary |
| P1 | The bound needed the decompressed size, so the main loop decompressed gzip, lz4 and small zstd batches |

Sliding windows and distinct counts would each have needed a further bound, and have state that no heap holds anyway.

## The design

Every holder of state reports its size to one pool after each partial or contribution, and the pool spills the largest. [Architecture](../docs/architecture.md#memory) has the limits.
The work was in finding what else the reservations had bounded without saying so:

| Was bounded only by admission | Now |
|---|---|
| The partials in flight: 16 MiB times two tasks per executor | Each task carries its share of a fifth of the heap, and the executor declines a larger partial |
| The pieces of a divided task, which ignored the job's pause | They wait too |
| The table that a partial of 16 MiB expands to: up to 192 MiB | 32 MiB, measured in the executor |
| The partials of a speculative job | It fails above 4 MiB, and its chunk is computed again |
| Keys that views share, which the split copies for each view | The table is spilled if the copy does not fit |
| Blocks and pane chunks that many merges request at once | A budget, held until the rows are merged |
| One block of each sorted run, for any number of runs | Runs are merged until 128 blocks suffice |
| Rows of tens of megabytes on eight merge threads | A budget for the end of a merge that has a group above 64 KiB |
| The contributions that a node keeps as a backup | A full pool drops them |
| Results larger than the disks | They stop at one and a half reserves, and their table is refused |

## Options

| Question | Option | Verdict |
|---|---|---|
| A full pool | Deny allocations, as Trino does | Each accumulator would ask before it grows, on the path of every event. A step adds at most one partial, so a report after the step is enough |
| | Pause all tasks until memory is free | Deadlock: what a node holds for later windows is freed only after the tasks of the earlier ones. Tasks pause only while a spill is pending or has failed |
| The rows of a top-k | Keep each range's winners in memory, as before | That was M3 |
| | Sort the runs by rank from the start | Aggregates are incomplete until the runs are merged, so only the ranking stage could. **A second sort, of each range's winners, serves both stages** and costs one more pass |
| Candidates of a spilled table | The exact top-k of the key group | It needs that second sort twice. **The top-k of each range** is a superset, and the ranking discards the rest |
| One record that is too large for all views together | A dead letter of the largest views, as for repeated work before | A view's rows would depend on other views |
| | Divide the task by views | It needs partials that count no record, in the ledger, the validator and the combiner. **Dividing the scan** needs no new message, and repeats one unit |
| The limit of one record in one view | A share of the heap | Whether a record is a dead letter would depend on the node. **32 MiB** is what the smallest supported heap can sort and encode |
| Temporary files | Uncompressed, as before | A request of 200 KB with padded keys writes 400 MB twice. Input and results are compressed, so **zstd** keeps the three in proportion |

## Measurements

Three nodes with heaps of 768 MiB, on 11 cores that other work shared; one run each. A second table got five requests a second. No node ran out of memory, and each window had the expected counts of rows and dead letters.

| Input | State | Published after | Worst delay of the second table |
|---|---|---|---|
| One request of 100,000 keys of 20 KB, in a window of 10 s | 2 GB | 61 s | 0.2 s |
| 10,000 keys of 2 KB that 100 views share | 2 GB | 16 s | 2.0 s |
| 30 keys of 8 MB in 4 top-k views, with 8 derived columns | 1 GB | 32 s | 1.3 s |
| One group with 40 `MAX` of 1.6 MB, in a window of 30 s | 64 MB | 31 s | 0.2 s |
| One request of 300,000 events that fail in 200 views, on one node | 60 million dead letters | 116 s | 0.6 s |

Without a fault, the simulator's median window took 38 ms before and 40 ms after, with one seed each.

## What it costs

- One batch can still need more disk space than exists. That was a 413, and is now a window that waits, with a refusal that names the view. Only a dry run could know it sooner.
- An event whose row exceeds the limit was a 413. Now the columns that do not fit are `null` with an `_error`, as they already were when several batches built such a row.
- An event with more than 32 MiB of groups in one view is a dead letter of that view. A heap of 1.3 GiB accepted up to 127 MiB, and a smaller one answered 413.
- A spill occupies the combine thread or a merge thread, which other tables share, for up to a second or two. They are delayed by that, and not refused.
- A group is never divided, and each `MAX` can take its string from another event. So the `MIN` and `MAX` of a view share 64 MiB. With more than two of them, that is one length comparison per value.
- The key limit counts the largest run of a spilled table, because runs share keys. A spilled window can therefore exceed it.

## Wrong guesses

The first run on a real node spilled nothing, although the simulator passed. The directory of the temporary files is created with its first file, and the new check of the
free space came before that, and read 0. The run did show the path for full disks: the windows waited, and no node ran out of memory.

We took the router's backlog and the delay limit to be enough for admission. Then 12 producers sent keys of 20 KB for 25 s, to two views, while one node was killed and restarted.
The executors kept up and the merges did not, and the delay limit applies only once a window is 30 s late. A table with spilled state is now refused when its later input would pass the
limit at the speed of its oldest window. Applying that to every table would refuse the onset of each burst, whose first window is small.

| | Events accepted | Last window, after the start |
|---|---|---|
| Backlog and delay only | 313,200 | 142 s |
| With the extrapolation | 83,200 | 58 s, which includes the requests that were retried until then |

We expected to delete the suspension of merges. It stays for the two cases that spilling cannot help: thousands of tables that are each too small for a file, and a full disk.
