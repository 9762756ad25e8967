# Joins after the aggregate with a large table exhausted the heap

**Found by** an independent test of the limits. Ten views that joined a table of 500 MB ended a node after 70 to 80 s.

**Cause.** Each late window of each view ran its own search, which held its keys and 16 chunks per round outside every limit.

**Fix.** `MergeJoins` reserves its keys before it lists them, and reports the joined rows to the pool as they grow. `TableReader` reserves each round before it loads, and `ExcerptProtocol` each chunk that it reads for another node.
A round is limited by bytes too. One that waits for 1 s searches what it has and frees its memory, so a lost chunk blocks no other read.

**Test.** `StoredDataMemoryIT.manyViewsJoinATableAboveTheCacheAfterTheirAggregate`.

**Cost.** Large lookups in one table run a few at a time. Those of a top-k are not reserved. Views whose table exceeds the cache still fall behind, and wait.
