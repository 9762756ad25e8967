# B6: a joining node deleted results

**Found by** the independent tester who followed up leads. Reusing the id of a drained node with a small disk deleted 69,000 of 150,000 rows, although every disk was large.
Adding a node with a small disk did so too.

**Cause.** The automatic size limit followed the smallest disk of the members at every entry, and a drained node's disk size was kept under its id.

**Fix.** `RetentionBudget` forgets the disk of a draining node, and keeps the highest limit since the last drain as a floor. The floor rises only when all members have reported,
so the first large disk of a new cluster does not set it. A drain lowers it to the best limit of any three or more remaining disks.

**Rejected.** Using that best limit alone needs no state, but a small second or third disk would still delete results. A floor at the bytes retained when the node joins would only delay the deletion.

**Test.** `RetentionTest.aNodeWithASmallDiskLowersTheDefaultSizeNeitherByJoiningNorByLeaving`.

**Cost.** A small disk that joins can fill. If the cluster needs it for its copies, input is refused until the operator sets a size.
