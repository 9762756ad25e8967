# N324: idle consumer groups expired one minute after a long outage

**Found by** the independent operator tester, in the code. A copy that is restored after 7 days would lose the offsets of its groups without members before their consumers return.

**Cause.** The first scan for expired groups, one minute after a start, measured ages against the cluster's time. Results and producers use a time that stands still for 10 minutes after an outage.

**Fix.** Groups use that time too.

**Test.** `GroupStateTest.groupDoesNotAgeInTheFirstMinutesAfterAnOutage` failed before.
