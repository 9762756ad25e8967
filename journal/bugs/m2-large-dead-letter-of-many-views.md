# M2: one bad event stopped 200 views

**Found.** By the independent limits and history testers. After one event of 1 MiB with a wrong type, no view of its table published again.

**Cause.** Each view's dead letter held the payload, so the partial of that one record exceeded an executor's message of 128 MiB. The node closed the
connection, and took that for a poison record. The mark made dead letters for all views again. The dry run left out such a record, and so admitted it. Executors
also did not count the dead letters of the block being written.

**Fix.** The rows of one record hold at most 48 MiB of payload: the first has all of it, and the others share 32 MiB. An executor checks its memory after each
view and each record's dead letters, and declines a record that fits no message. A dry run then rejects the batch. It keeps poison marks of its own, and
measures the marked record too.

**Test.** `LargeRecordTest.theDeadLettersOfManyViewsHoldALargePayloadOnce`, `PoisonTest.aDryRunMeasuresAPoisonRecordWithoutCommittingAMark`. On real processes
the window is published after 2 s. A directory that a2f426a left stalled published exact rows 14 s after its start, at 768 MiB.

**Cost.** Past 32 MiB of copies, all views but the oldest keep 1 KiB of the payload. If that view is dropped before its window is published, no row has the
whole payload.
