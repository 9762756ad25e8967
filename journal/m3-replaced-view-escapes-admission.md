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

**Other options and limits.** Input that an earlier release admitted in this way still needs a heap that holds its state.

## Input that 0.2.0 admitted (open)

**Found.** By the independent tester of the dataflow fixes. a2f426a acknowledged 28 requests through this bug and exited, and so did the fixed build on that
directory, at 768 MiB.

**Cause.** Admission cannot refuse committed input, and a window's state must fit the heap: here 1.7 GB of keys.

**Remedy.** The changelog's upgrade steps give it. With 3 GiB the same directory published 280,001 rows for 280,001 acknowledged events, and each key of the
28 requests had the count 1. The node then started at 768 MiB, served that window and counted new input. This was one run, on one node.

**Test.** `OversizedWindowTest` computes such a window in the engine alone. Its case with a small heap is expected to fail.

**Other options.** A fix needs state that spills to disk, or one pass over the input for each part of the key space. Neither was attempted.
