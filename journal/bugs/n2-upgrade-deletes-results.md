# N2: the upgrade from 0.1.0 deleted retained rows

**Found by** the independent operations tester. The first start after the upgrade deleted 64,000 of 200,000 dead letters, even with `cluster.retention-bytes=100GiB`.

**Cause.** The state of 0.1.0 has no disk sizes. The first new entry therefore applied a provisional limit of 1 GiB, of which dead letters get a tenth, before any node had reported its disk or its settings.

**Fix.** Nothing is deleted by size until a node has reported its disk, which it does after its configured limits.

**Test.** `RetentionTest.noSizeLimitAppliesUntilANodeHasReportedItsSettings`.

**Cost.** None.
