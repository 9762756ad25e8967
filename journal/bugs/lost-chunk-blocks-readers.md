# Reads of a lost chunk never end

**Found by** reading the code. The log searches for a chunk as long as it is retained. A Fetch waited for that, with all its partitions, and each retry left another reader in memory.
An HTTP read held the only background encoder, and the sort thread, for 10 s per attempt.

**Fix.** `ChunkSource` fails a client's read after 8 s, and later ones at once until the search ends. A Fetch returns the rows before the chunk and those of its other partitions.
It reports the error only at the end of its wait, because consumers retry at once. An encoder waits 100 ms for a read and then takes other work, and a sort starts once its first page is read.

**Tests.** `ChunkSourceTest`, `FetchTest.unavailablePartitionEndsNoPollAndHidesNoOtherPartition` and `WindowQueryTest.readOfLostRowsDelaysNoOtherRead`.

**Cost.** A chunk that takes over 8 s to arrive is reported as unavailable. A lost page after a window's first still holds the sort thread for 8 s, once.
