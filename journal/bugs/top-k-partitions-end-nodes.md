# Millions of top-k partitions end a node

**Found by** an independent test: a top-1 per item on one node with 768 MiB. The largest heap after a collection was 397 MiB with 2 million items in a window, and 744 MiB with 3.1 million. With 4.1 million the node exited.

**Cause.** The table fitted the pool, so it was ranked in memory. Each group then got an entry, a sort key and a heap, which together are several times its size and which no account counted.

**Fix.** `WindowMerger.getMemoryBytes` includes them for a top-k with partition keys, so such a table spills earlier, and is ranked one key range at a time.

**Test.** `RankingMemoryTest.countsTheRankingOfAPartitionPerGroup`.

**Cost.** A top-k with few partitions and many groups also spills earlier, although it keeps few of them: with 768 MiB, from about 650,000 groups per node.
