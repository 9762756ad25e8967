# A skip while restored nodes start

**Found by** an independent test of the operator's tools, as a lead. Producers of a restored cluster got the advice to run `spillway skip windows` while its nodes started. A skip at that moment did give up intact windows.

**Cause.** A chunk counts as unreadable if none of its replicas is responsive, which holds for every seed that has not registered yet.

**Fix.** While a seed that has never run holds chunks, nothing is damaged or can be skipped, and the refusal names the seeds to start.

**Test.** `LostHistoryTest.nothingCanBeSkippedWhileRestoredSeedsHaveNotStarted`.
