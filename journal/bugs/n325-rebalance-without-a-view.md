# N325: a librdkafka group read nothing after a rebalance without its view

**Found by** the independent tester of the change for N320, once: a group of two read no row of three successive views, and got no error.

**Reproduced.** A rebalance waits for a dead member's session while the view is dropped. Both members were assigned 0 partitions, and read 0 of 40 rows in 30 s. After a third had joined, they read all 40.
With the rebalance finished before the drop, they read all at once. The tester's run has no record of assignments, so that it had this cause is inferred from its symptoms.

**Cause.** The group's leader assigns from metadata that lacks the view, and librdkafka does not join again when the view is back with the same partitions.

**Fix.** At a heartbeat of a stable classic group, once for each generation and catalog, the coordinator parses the subscriptions and assignments. If an existing view is subscribed and no member has a partition of it, it starts a rebalance.
It does so at most twice for a view, because an assignor may omit one on purpose. Nothing is stored, so a new coordinator checks again.

**Test.** `GroupStateTest.groupWithoutAssignmentsRebalancesWhenItsViewIsCreated`.
