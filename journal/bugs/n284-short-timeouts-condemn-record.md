# N284: a paused executor made a slow, valid record a dead letter

**Found.** By the independent core tester, with a UDF call of 6.5 s and one pause of 3 s. Release 0.4.0 has it too.

**Cause.** The timeout doubles from 2 s to 8 s with each reported failure. A silent executor's task runs again with the same timeout, so 2 s, 4 s and 4 s made three pieces of evidence.

**Fix.** A report completes the evidence only if its attempt had the full timeout.

A twin, from a lead of the same tester: a worker serves all tables, so the models of others can fill its heap. Its `OutOfMemoryError` is no evidence, and the record runs on a resident executor next.
That did not show on real processes. Resident executors that no table has reserved are still shared.

**Test.** `PoisonTest.neverMarksASlowRecordWhoseExecutorIsPaused` and `neverMarksARecordThatExhaustsOnlyTheHeapsOfWorkers` failed before.

**Cost.** A poison record can end a few more executors.
