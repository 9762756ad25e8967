# Each step by event time read its whole chunk

**Found by** a review of the design. One request of 60,000 events, each in its own second, was published at 250 steps a second.

**Cause.** Each step read the chunk of all steps from the disk, and built a list of all its blocks.

**Fix.** `StepExcerptCache` keeps the next 1,024 blocks of each chunk that spans many steps, and `StepBlocks` scans without a list and stops after the step. The time is now linear in the steps.
Reading those windows had the same fault: each decoded its whole archive. `IndexReader` keeps the last four.

**Test.** `HistoryMemoryIT.backlogOfClosedStepsIsRefusedAndThenPublishedExactly` checks the rows. The cost of a step is not asserted.

**Cost.** Up to 16 MiB of heap.

**What remains.** Each step is still one merge and one commit per key group. On four shared cores, one node published 2,500 to 4,000 steps a second, and three nodes about 900. A profile of the main loop was flat, at about 220 µs a step.
A month of 1-second steps therefore takes a quarter of an hour or more. Only a merge and a commit for many steps at once would change that.
