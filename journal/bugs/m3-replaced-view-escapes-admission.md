# M3: a replaced or dropped view escaped admission

**Found.** By the independent limits and dataflow testers. A batch that a view's state made too large was accepted just after that view was replaced or dropped,
and ended the nodes.

**Cause.** Admission used the catalog's plan, but a slice runs the definitions that were in effect at its start. Reading found the reverse too: a view that is
created between a batch's admission and its commit computes it without having judged it.

**Fix.** `InputPlans` lists the plan of the open slice and of each later switch, and a batch reserves the most that any of them needs. `CommitInput` carries the
catalog version of its admission. The sequencer refuses a batch whose table has gained a definition since, and its node admits it again without telling the
producer. A dry run is cancelled once its plan takes no more input, so `DROP VIEW` ends one that its view blocks.

**Test.** `InputPlansTest`, `BatchSizerTest`, `WindowMemoryIT.aReplacedViewJudgesBatchesUntilItsWindowEnds`.

**Cost.** One number in `CommitInput` (entry 5) and per table in the snapshot (6). Batches in flight during a change of their table are replicated twice. A
replaced view rejects large batches until its last window ends.

## Input that 0.2.0 admitted

**Found.** By the independent tester of the dataflow fixes. a2f426a acknowledged 28 requests through this bug and exited, and so did the fixed build on that
directory, at 768 MiB.

**Cause.** Admission cannot refuse committed input, and a window's state must fit the heap: here 1.7 GB of keys.

Releases 0.3.0 and 0.4.0 asked for a larger heap.

**Fix.** State was in memory in three places, and one contribution of 2 GB also exceeds a message.

- `UnitTable` moves a combiner's groups to a temporary file in blocks of 2 MiB. Counts and dead letters stay in the contribution, which lists the blocks. So the outbox holds little, and each unit is still computed once.
- The owner's `BlockReader` asks for one block at a time. Another computation has other blocks, so if their holder is lost the merge discards its table and starts again.
- `MergeSpill` writes the owner's table as sorted runs. `SortedRuns` merges them into key ranges, and `RangeFinalizer` applies HAVING, the top-k and the encoding to each, with the same rows in the same order.

The files go through the injected `Disk`, so the simulator runs this code and the engine has no I/O. The thresholds are above what admission accepts, and a spilled table still counts with its whole size.

**Test.** `SpilledMergeTest` compares rows, partitions, panes and candidates with a merge in memory. `OversizedWindowTest` has a heap below its state. `SpillTest` spills every table in the simulator, under random faults, a holder's death and full disks.
The directories that a2f426a left in the two original scripts were started with their heaps unchanged, once each:

| Directory | Heap | Caught up after | Result |
|---|---|---|---|
| One node, 1.7 GB of keys | 768 MiB | 94 s | 280,001 distinct rows for 280,001 events |
| Three nodes, one batch of 2 GB | 1 GiB | 63 s | 100,000 distinct rows that count 100,001 events |

**Cost.** Exchange version 5. The first run wrote 5.4 GB of temporary files in all. Later windows on such a node wait for the oversized one. A result that is split by an earlier version's keys reads its runs once per partition.

**Rejected.** Memory-mapped buffers worked in one run, but needed file I/O in `codec`. One pass over the input for each key range repeats every UDF call. Key groups alone are too coarse: a single node has one.

**Open.** The rows that a top-k keeps go to the ranking merge as one message, and are ordered by a partition key that the runs are not sorted by. They must fit the heap: `topKIsPublishedWithAHeapSmallerThanItsRows`. So must dead letters, which are compressed: [N361](n361-dead-letters-above-heap.md).

**Damaged files.** `SpillTest.damagedFilesChangeNoResult` flips bits in the files and makes them unreadable. It fails without the checksum, and if a lost block is skipped.

**Later.** [Measured memory](../measured-memory.md) replaced reservations and dry runs, and spills top-k rows and dead letters too.
