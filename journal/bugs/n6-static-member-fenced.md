# N6: a failover fences the only live static member

**Found by** the independent client tester and the independent core tester, separately. A static member restarted while its coordinator was cut off, and then ended with `FENCED_INSTANCE_ID`.

**Cause.** The coordinator issued a new member id without waiting for the write of the group's state. The next coordinator loaded the old id, and took the new one for a duplicate instance.
The first guess was a stale write, which the fence of C1 would have stopped. The write was missing, not late.

**Fix.** A static member learns its new id only after a state that contains it has committed. A failed write of the state is now repeated.

**Test.** `GroupStateTest.staticMemberLearnsOnlyAnIdThatHasCommitted` failed without the wait. Both testers' scripts pass.

**Cost.** A static member's first join takes one commit longer.
