# A stream with `limit` got arbitrary ranks after a replacement

**Found by** an independent test of the clients. `/stream?limit=3` of a top-k with several partitions continued with ranks such as 7, 8 and 11.

**Cause.** The query was parsed in two places, and the one for replacements omitted the order by rank.

**Fix.** `ResultsApi.createWriter` is the only one.

**Test.** `EventStreamTest.limitSelectsByRankAfterAReplacement`.

**Cost.** None.
