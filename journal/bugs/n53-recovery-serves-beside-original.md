# N53: a forced recovery served beside its original

**Found by** an independent tester, as a lead. A node forced a recovery during a partition. After the partition had healed, both clusters stayed ready and acknowledged events, with only a warning in their logs.

**Cause.** Only a cluster of one node yielded to another, and a recovered node still counts the lost ones as members.

**Fix.** A node does not serve while a contact has a leader in a branch that its recovery replaced. The original continues, because it has every commit from before the recovery. No disk is changed.
During the partition both serve, which is what the option asks for.

**Test.** `ForcedRecoveryTest.recoveredNodeServesOnlyWhileItHearsNoLeaderOfTheOriginal`.

**Cost.** If enough lost nodes return with their disks to elect a leader, the recovered cluster stops serving until they are stopped.
