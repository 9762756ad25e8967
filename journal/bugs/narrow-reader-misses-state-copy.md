# A reader of some columns of a view started without its state

Found by an independent test of stateful queries.

A new view omitted one column of a join with a deduplication, and published 700 where its upstream view had 5.

**Cause.** The reader's deduplication had fewer aggregates, so no state matched, and nothing reported that.

**Fix.** From feature level 2, such a scan gets the aggregates of its upstream view. At every level, a reader whose copy has no source is refused. A reader of a view whose restart is scheduled now starts with that restart, not before it.

**Test.** `DependentViewTest.readerOfSomeColumnsHasTheAggregatesOfAnInnerDeduplication`; `DerivedInputTest.newReaderStartsWithTheScheduledRestartOfItsUpstreamView`.

**Cost.** The reader stores the columns that it omits.
