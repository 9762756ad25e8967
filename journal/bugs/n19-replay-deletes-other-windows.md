# N19: the replay of 0.1.0's log deleted other windows than 0.1.0 had

**Found by** the independent operations tester. At the size limit, a dead letter that 0.1.0 had deleted was served again after the upgrade. Its chunk could just as well have been gone.

**Cause.** Within one entry, 0.1.0 published dead letters before views, and its retention deletes in publication order. The replay published views first.

**Fix.** Entries of version 3 publish in their original order.

**Test.** `RetentionTest.version3EntryPublishesDeadLettersBeforeViews`.

**Cost.** None.
