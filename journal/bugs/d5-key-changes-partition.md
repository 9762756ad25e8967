# D5: a new top-k moved keys to other partitions

**Found by** the independent dataflow tester. A consumer could read a key's windows out of order.

**Cause.** A row's partition was its result group, and a top-k has one. A partitioned top-k, or another order in `GROUP BY`, changed the hash in the same way.

**Fix.** A version inherits the keys that selected its predecessor's partitions, if its group keys are the same. Its result is then cut into chunks of one partition each.

**Test.** `CatalogSwitchTest.unchangedKeysKeepTheirPartitionsUnderATopK` and `PartitioningTest`.

**Cost.** Such a result commits up to one chunk per partition, one after the other, and its rows are in rank order only within a partition. Other views are not affected.

**After the fix.** Its tester found that HTTP's `limit` no longer gave the first ranks; it now sorts by the rank column, if the view has one.

**Key types.** A single `DECIMAL` key that was widened past 18 digits still moved, because another key index hashes it. So did any key whose scale changed, and a `BIGINT` that became a wide `DECIMAL`.
A version now also inherits the types as which its predecessors hashed exact numbers, from entry version 7 on, and `ConvertedKeyHash` converts each key. That costs the chunks above, and decimal arithmetic for each row.
Refusing the replacement was rejected, because widening a column is a documented change. Tests: `PartitioningTest.widenedDecimalKeyKeepsItsPartition` and `CatalogSwitchTest.keyIsHashedAsItsFirstTypeAfterItIsWidened`.
