# N240: a batch that no disk can hold got a retriable answer

**Found by** the independent limits tester, in the control run of [N28](n28-literal-column-fills-disk.md). A client that follows the docs retried the 429 forever.

**Cause.** Admission compared results only with the free space, and so could not tell a full disk from a small one.

**Fix.** A batch that exceeds the quota of empty disks gets 413 or `MESSAGE_TOO_LARGE`. The sizes are those that nodes already report for retention.

**Test.** `FullDiskIT.aBatchWhoseResultFitsOnlyOneDiskIsRefused`, which expected the 429, and fails with the fix reverted.
That change left the retriable refusal without a test. `aBatchWhoseResultFitsOnlyEmptyDisksIsRefusedUntilTheyAreFreed` restores it.

**Cost.** None. A batch that would fit once other data is deleted still gets 429.
