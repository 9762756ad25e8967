# A3: one foreign directory erased a cluster

**Found by** the independent operator tester. At a restart of three nodes, one got another cluster's directory. Afterwards 187 of 187 requests were unreadable on the correct disks.

**Cause.** The comparison of logs took the highest term, whichever cluster it came from, and both clusters had the same voter ids.

**Fix.** Messages of another cluster are dropped. All three nodes stay unready and name both clusters until the directory is corrected.

**Tests.** `ClusterIdentityTest.foreignDiskAtARestartChangesNoDisk` compares every file before and after.

**Cost.** See [cluster identity](../cluster-identity.md).
