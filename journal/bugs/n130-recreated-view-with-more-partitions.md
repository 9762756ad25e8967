# N130: a consumer skipped rows of a view that was recreated with more partitions

**Found by** the independent history tester. A librdkafka consumer skipped 2,900 of 3,552 rows without an error.

**Cause.** Partition 0 continued without an error, so the consumer learned of the others at its metadata refresh after five minutes. Its group had no offsets for them, so it started at their ends.

**Fix.** The OffsetFetch of a group with members records the views that it consumes. Such a group starts a later view with the same name at its first row (`InitialOffsets`).
A group that never commits does so only while the recorded member remains. The first fetch of the new view on an old connection also gets `NOT_LEADER_OR_FOLLOWER`, to prompt a metadata refresh.

**Wrong guess.** That error was expected to make librdkafka's group rebalance at once. The original script still took about five minutes, so the rows arrive late. It skipped 0 of 3,552.

**Tests.** `GroupStateTest.runningGroupStartsARecreatedViewAtItsFirstRow` and `firstFetchOfARecreatedViewMakesTheConsumerRefreshItsMetadata` failed before.

**Cost.** One stored key per group and view, and one write at a group's first OffsetFetch after its recorded member has left.
