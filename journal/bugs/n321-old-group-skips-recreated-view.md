# N321: a group with offsets from release 0.4.0 skipped the first rows of a recreated view

**Found by** the independent operator tester. A group that was stopped from the upgrade until the view had been created again read 5 of 15 rows. So did one that ran across the upgrade without a rebalance.

**Cause.** The fix of [N130](n130-recreated-view-with-more-partitions.md) needs the names of a group's views, which older releases did not store.

**Fix.** A group with offsets in a dropped view of unknown name starts every view that continues a dropped one at its first row.

**Test.** `GroupStateTest.groupWithOffsetsOfAnUnnamedViewStartsOnlyARecreatedViewAtItsFirstRow` failed before.

**Cost.** If such a group subscribes to another recreated view, it starts at the first row there too, and not at the end.
