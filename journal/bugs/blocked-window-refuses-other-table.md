# A window that exceeded the disk made another table refuse

**Found by** an independent test of the limits. The other table had a steady load, and retention kept its size constant.

**Cause.** The waiting window's temporary files held the free space at one and a half reserves. `ResultQuota` then paused each table that had written half a reserve since, and never subtracted what was deleted.

**Fix.** It counts at most the growth of what an output stores: unpublished results, state and retained rows.

**Rejected.** Forgiving a window's bytes when it is published would let a growing table take the disks down to the reserve, where all tables refuse.

**Test.** `ResultQuotaTest.tableWithASteadySizeContinuesWhileAnotherHoldsTheFreeSpace`.

**Cost.** None. The waiting window still holds its files, so a table that needs to grow or to spill waits with it.
