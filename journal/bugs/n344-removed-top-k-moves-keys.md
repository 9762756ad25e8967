# N344: removing a top-k moved keys out of partition 0

**Found by** the independent operations tester. A view got another group key together with an overall top-k, and the next replacement removed only the top-k. 17 of 20 keys then had rows in two partitions.

**Cause.** A version without partition keys means partition 0 if it has one result group, and the hash of its keys otherwise. The successor inherited the empty list, and with it the other meaning. See [D5](d5-key-changes-partition.md).

**Fix.** From entry version 8 on, a successor with the same keys sends all its result groups to partition 0 (`PartitionKeys.FIRST_PARTITION`).
Hashing the new keys already under the top-k was rejected: it would lose the rank order of that partition, and not help a view that an earlier release has replaced.

**Test.** `CatalogSwitchTest.keysThatATopKIntroducedStayInTheFirstPartition`, which failed before. The tester's script finds no moved key.

**Cost.** Such a view uses one partition until its keys change.
