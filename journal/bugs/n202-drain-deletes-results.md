# N202: two drains in a row deleted results

**Found by** the independent operator tester. `autoscale` drained two added nodes with small disks from a cluster of two, and 5,000 of 5,000 rows were deleted.

**Cause.** A drain lowered the automatic size limit to the best limit of any three remaining disks. Between the two drains, that set included the other small disk.

**Fix.** From entry version 7, the best limit of any set of disks counts, even of one. It never rises when a disk leaves, so no order of drains passes through a limit below the final one.

**Test.** `RetentionTest.drainsOfSeveralNodesWithSmallDisksNeverLowerTheDefaultSize`.

**Cost.** A drain that leaves large and small disks keeps a limit that the small ones may not hold. They fill and are avoided, or input is refused until the operator sets a size.

**That cost was examined again, and stays.** With one disk of 100,000 bytes and 15 of 3,000, drains down to three nodes keep a limit of 3,200 (`oneLargeDiskKeepsTheDefaultSizeAfterDrainsUntilASizeIsSet`).
The same three disks also occur while the two small ones are about to be drained, and any lower limit would then delete results that the large one can keep.
Only the operator knows which case it is. A refusal of input loses nothing, names its cause and ends when a size is set, so it is the safer error.
