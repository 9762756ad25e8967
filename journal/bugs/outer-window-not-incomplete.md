# A window over an incomplete inner window is not marked

**Found by** an independent test of the restore's changes. A restore lost events that were 55 s ahead. A `HOP` said `incomplete`, but a `TUMBLE` over its rows published the same figure without the mark.

**Cause.** Only the outer window's bounds were compared with the span of the lost events, and its rows cover earlier time.

**Fix.** If that span ends after the inner windows have begun again, it is extended by their length.

**Test.** `EventTimeSkipTest.restoreMarksTheWindowsThatReadAnIncompleteInnerWindow`.
