# A7: a restore reused producer ids

**Found by** the independent operator and client testers. After a restore, a new producer got the id of one that was still running, and 500 of 1,500 acknowledged events were dropped as duplicates.

**Cause.** An id was the incarnation and a counter, and a restored or new cluster issues the same incarnations again.

**Fix.** Each process counts from a random 63-bit number. No stored counter can work, because a restore in place looks like any restart.

**Tests.** `ClusterIdentityTest.restoredOrEmptyDiskIssuesNoProducerIdAgain`.

**Cost.** About 4 bytes more per batch in the Raft log.
