# Two old disks lose acknowledged events

**Found by** an independent test of the core. Five nodes were killed while two had slow disks. The other two followers returned with copies that were a few seconds old, and the four resumed without the intact leader. Its last commits vanished without a sign.

**Cause.** `LogComparison` assumed at most one old disk, which the guarantees do not.

**Fix.** The fifth voter is awaited unless three logs end together, and `CommitLossDetector` reports the case that no comparison can find. [Old disks](../old-disks.md) has the reasoning and the cost.

**Tests.** `LogRecoveryTest.twoOldDisksAndTwoLaggingOnesWaitForTheFifthVoter`, `commitsThatNoComparisonCanFindAreReportedWhenTheirVoterReturns` and `leaderThatReturnsAfterAPowerLossReportsNoLostCommits`.
