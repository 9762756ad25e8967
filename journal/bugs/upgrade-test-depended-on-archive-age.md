# The upgrade test failed once an archive was half a day old

**Found** by the lead, when adding the archive of 0.5.0. The case of 0.2.0 timed out at "the end of window_receipts", 10.7 hours after its archive was written.

**Cause.** The test was wrong. A cluster has a receipt for each window of an outage, and the archives have a view of 0.1 s, so ten more receipts exist for each second of an archive's age.
The test read all of them, at up to 5,000 a second, to compare the first 1,888. That was also why it took 386 s.

**Wrong guess.** That two busy cores were the cause. They only made it fail two hours sooner.

**Fix.** `OrderClient.readRowsThrough` reads each partition up to the last recorded offset. The assertion, which compares partitions, offsets and rows, and the timeout are the same.
`UpgradeIT` failed before and passes in 124 s, with five archives.
