# M9: one slow record made a task of each record

**Found.** By the independent history tester. One UDF call of 0.7 s in a batch of 100,000 events left its window unpublished after 90 s.

**Cause.** An aborted task set the cost per record to 0.7 s. Each task of one record then decompressed 15 MB, which looked like a costly record, so the estimate
never fell.

**Fix.** Executors report the time for decompressing a shared batch. Each completed task lowers the divisible cost towards the rest of its time, by at most
half.

**Test.** `SlowPlanTest.oneSlowRecordDoesNotMakeATaskOfEachRecordOfItsBatch`.

On real processes the window was published after 11 s and 174 tasks.

**Cost.** Input that mixes slow and fast records has more aborted tasks.
