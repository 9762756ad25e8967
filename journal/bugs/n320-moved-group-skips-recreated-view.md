# N320: a group that never commits skipped rows of a recreated view after it had moved

**Found by** a review of the fix of [N223](n223-offset-fetch-during-election.md).

**Cause.** Such a group starts a recreated view at its first row only while a recorded member remains. A node that answered librdkafka without being the coordinator passed no members, so it returned no offset, and recorded no view.

**Fix.** That node reads the members from the group's stored state, and records the views. It still answers if that write fails at another change of the membership.

**Test.** `GroupStateTest.groupThatNeverCommitsStartsARecreatedViewAtItsFirstRowAfterItHasMoved` failed before.

**Cost.** One more read behind a barrier in such an answer.

**Not a bug.** Such a group reads the recreated view from its first row again at each rebalance. No node knows its position, so the only other answer skips rows.
