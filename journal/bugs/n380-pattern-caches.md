# N380: the caches of patterns ended executors and nodes

**Found** by the independent limits tester. A `CASE` of 200 patterns on a group key and one request of 5 MB ended a node with 768 MiB at each start. Twenty views of twenty patterns on distinct URLs ended the executors again and again, and results were 66 s late.

**Cause.** Each pattern had its own cache of up to 4 MiB, which no limit and no estimate counted.

**Fix.** The caches of one compiler share `PatternMemory`: 32 MiB for a table's plan, and after the aggregate 64 bytes for each group of the window, up to 2 MiB. The tester showed that the windows of several views are open together, so a fixed size for each would not have been a bound. A cache that cannot grow drops its entries, and a pattern without space for slots has no cache.
The executor's estimate, by which it evicts plans, includes them.

**Cost.** A plan with more than about a hundred patterns caches only the first ones, and a window with few groups none. That is not measured.

**Tests.** `ExpressionMemoryIT.patternsAfterTheAggregateShareALimitedCache` and `PatternCacheTest`.
