# No out-of-memory exit

The first reservations ([merge.md](merge.md)) left three known ways to end a node: computed keys, one owner for the backlog of
all nodes, and one very large batch. Reading every allocation between a batch and a subscriber found more. These are the cases of `WindowMemoryIT`, with a 384 MiB heap:

| Case | Before | Cause |
|---|---|---|
| A UDF turns an integer into a key of 19 KB | Exit | The reservation assumed 64 bytes |
| `LPAD` to 20,000 characters | **Exit at deployment, with no input** | The node's warm-up aggregates 4,000 synthetic records |
| `RPAD` to a million characters in `HAVING` | The same | Vectors of 512 rows, whatever a row computes |
| A restart within a 12 s window of 30 long keys | **Exit after the restart** | Each of 14 lanes holds every key, and all were retained until the commit |
| One Kafka batch with 100 KB keys, stored three times | Passed | It now tests that the client splits a rejected batch |

The warm-up was found by accident: it also failed the first version of the fix.

## Options

| Option | Verdict |
|---|---|
| Spill sorted runs | It moves the problem to the disk, which needs the same bound. Not built |
| Compute an oversized window in passes, by key range | Bounded memory, but quadratic time: 500 GB of padded keys would take 25,000 passes. A stall instead of an exit. Not built |
| Aggregate before the acknowledgement, and measure | Exact, but no backlog could be accepted while workers start. Kept only for the batches below |
| An exact bound for each function | Ten nested `REPLACE` calls that triple a character give 59,049 times the input, and a UDF has none |
| **An exact bound where one exists, otherwise a checked limit that `LEFT` raises** | Kept. Nested calls share one limit |

For the owner that receives everything, counting each batch once per node is sound but costly. By calculation, "top products per category" on 8 nodes would reserve
3.7 KB per record, and refuse after 0.5 s of backlog at the peak. So a partitioned top-k became two-stage, which adds one exchange, and dead letters
got one result group per ingesting node. The multiplier remains for few key groups and for a large k.

Reservations assume that the nodes stay. Three survivors of 32 would own ten times their share, and dividing the limit by that would waste nine tenths of it. So an owner
above the limit discards its last tables and asks for their contributions again later. Half of the simulator's seeds now run with space for one or a few tables.

The first version published each group of dead letters as an entry of its own. The simulator's `OrderedWindows` rejected that at once, because a window must be published once.

## Rejecting by the worst case was wrong

The first version rejected a batch whose bound fitted no node. The independent check showed ordinary imports failing: with 20 views keyed by `REGEXP_REPLACE`,
`spillway produce` stopped after 26,346 of 100,000 small events, at a 4 GiB heap. kcat got errors for 80,000 at 384 MiB, and the Java client 3.9 resent one batch without end.
A bound that is far too high may delay a batch, but must not reject it. Such a batch is now aggregated once as a trial, before its admission.
For that, an executor had to survive any task, so it declines one whose output is too large.

Output columns first counted as memory too, which rejected batches of wide views after results had become [chunks](large-results.md). They now reserve only disk space.

The test with 100 KB keys then ended a node once, on busy cores. A node at its limit could still admit a batch of half the limit, and splitting a table
made up to four copies of its keys, three of them in doubled arrays. A large batch now waits until it fits, and keys are written straight into a buffer of their size.

Five passes of that test proved little, so we flooded one node for 20 s with HTTP bodies of 1 to 12 MB of such keys, and lowered the heap under a fixed limit of 77 MiB. One run per entry:

| | 384 MiB | 320 MiB | 288 MiB |
|---|---|---|---|
| Before, 6 producers | Exit | | Exit |
| With both changes, 6 producers | Passed | | Exit |
| 16 producers, with HTTP bodies limited by the heap | Exit | Exit; passed three times | |
| Keys in pages of 256 KiB | Passed | Passed | Passed twice |

After full collections about 120 MB were live, but the array of keys doubled to 77 MB and needed that contiguously.

## Recomputing a long window

The independent check restarted 3 nodes at the end of a 1-minute window with 21 views and 6 million events: 7,560 lanes. Every merge pulled every missing lane, and listed
them all again for each contribution. That blocked the main loop until the node was fenced, which discarded its merges. One run each, on 6 cores shared with other work, so the times compare poorly:

| | Published after the kill | Records recomputed, per node |
|---|---|---|
| Before | Not within 100 s | With a window of 30 s: 9.2 million in all, for 2.8 million events |
| At most 256 sources per pull, and a cached list | 49 s, and 21 s | 3.7, 5.7 and 4.9 million; 3.3, 6.5 and 2.2 |
| Moved lanes are dropped unless started | 37 s, on saturated cores | 2.2, 2.2 and 2.1 million |

The last row probably also explains the uneven recomputation in [the promise check](promise-check.md): the first node to return was assigned every lane, and kept them.

Two of 3,000 simulator seeds missed the progress deadline with a limit of 200 bytes, where each merge is a pass of its own. Pulls backed off although answers arrived, and a resumed
merge waited 100 ms before its first. Both seeds pass now, but their later faults changed too; so do 250 further seeds with such limits and the longest load.
That was not the end: seed 47003837 then failed on `4e6e5df`. It published steadily, one second of its backlog every four, because without space for a single lane each merge recomputes its window.
Only spilling to disk would avoid that, and a real node has over 50 MB for it. We then extended the deadline for such scenarios while results kept committing (`56ca96a`), under which that seed ends
exact after 70 s. The independent check found that less strict, so it was reverted. Four of 100,000 seeds then failed.

## Spilling lanes

Any change gives a seed other faults, so four passing seeds would prove nothing. We took the first 600 seeds from 80,000,000 that resemble them:
200 bytes, 20 s of load, 15 ms per record, a delay limit of 30 s, and at least three producers with at most 100 ms between batches. Times are the simulated seconds beyond the load's 20:

| | Seeds past the deadline | p50 | p90 | p99 | Worst |
|---|---|---|---|---|---|
| Evict and recompute | 17 | 8.0 | 26.3 | Over 40 | Over 40 |
| Spill to disk | 2 | 4.6 | 10.9 | 19.1 | Over 40 |
| **And pull again when the queue has drained** | 0 | 4.5 | 9.6 | 16.6 | 24.6 |
| For comparison, 600 such seeds with 1 GiB | 0 | 2.8 | 6.4 | 14.1 | 20.3 |

The final code also passed 2,000 new seeds of this kind, the worst in 28.3 s, and 1,000 with 4,000 bytes, the worst in 16.7 s.

We had guessed that the 50 ms between checks for suspended merges mattered too. It did not need changing. The two remaining seeds had messages of 128 bytes,
so the owner dropped most of each answer, and waited 200 ms before it asked again.

An index in memory would have kept the problem: 7,560 lanes of 21 views and 8 key groups are 1.3 million contributions. Each lane's index is therefore on disk too.
There is one file per slice and not per lane, because creating a file syncs its directory. At first, tasks waited for the writes. The independent review saw that a hung disk
would then stop a node's new windows too, so a lane is now dropped while 16 MiB wait.

Spilling gains nothing unless a merge is suspended, and we could measure no cost, even while tasks waited for it. One node with a 768 MiB heap on 6 cores was killed at the end of a 12 s window with 1.7 million events
and 3,000 groups of 1 KB. It spilled 425 MB, and published 7.0, 7.5 and 7.6 s after the kill. With eviction, in alternate runs, it took 7.1, 7.6 and 6.5 s.

## What it costs

These are the [wider queries](width.md#wider-queries) on `506d1e4`, in turn with that table's runs. None became more expensive,
but the later commit also has new compiler options, so this does not isolate the cost of the bounds.

| CPU-seconds per million events | None | Minute | Top-k | 20 views | Strings | Patterns |
|---|---|---|---|---|---|---|
| Lowest and highest of three | 7.28, 7.81 | 6.93, 7.38 | 7.59, 8.16 | 8.32, 9.14 | 9.08, 9.63 | 9.90, 10.15 |

By calculation, a `fraud` record in a full batch reserves about 640 bytes instead of 220: a UDF's exception message, and a payload for each view that can reject it.
A node with 16 GiB then accepts about 2.7 s of its peak as backlog instead of 8 s. The worst measured backlog, after all workers were killed, was 0.7 s.

`StateLimitTest` expected long strings that no view stores to reserve under 100 bytes each. That was unsound: zstd finds repetitions across a whole batch, and dead
letters are recompressed 128 KiB at a time. It now expects under 1,000 for strings of 5,000, which reserve 502.

The size of compressed dead letters is still an estimate, not a bound. A true bound is the decompressed size for each view, which would
make nodes decompress every small batch.

**Later.** [Measured memory](measured-memory.md) replaced reservations and dry runs, and spills top-k rows and dead letters too.
