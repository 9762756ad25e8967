# N132: a delayed commit rewound a later one at an unchanged coordinator

**Found by** the independent history tester. After a partition between a client and all nodes, the committed offset went from 1,000 back to 100 in 5 of 6 attempts.

**Cause.** The client's kernel retransmitted a request on a connection that the client had closed. The fence of C1 applies only if the group has moved.

**Fix.** `CommitOrder` remembers the newest connection that committed each partition for a group and member id. A member's commit on an older connection is rejected.
A commit without a member id waits 1 s, and is discarded if its connection closes. Rejecting that too would fail the offset resets of librdkafka's admin client, which does not retry.

The Java client's commit without a member id is rejected too, because its consumer and its admin client both retry: `GroupStateTest.javaClientsAbandonedCommitWithALateFinDoesNotOverrideALaterOne` failed before,
and `GroupTest.adminClientAndAssignedConsumerTakeTurnsToCommit` shows the retries. Its `commitAsync` reports a retriable failure then.

**Failed attempt.** We built the same for librdkafka. With version 2.14, an admin client's second reset failed with `NOT_COORDINATOR` after a consumer had committed in between. That is ordinary use, without any fault.

**Open.** Another client's commit without a member id still applies if the node sees its FIN over 1 s later. No fix is possible for librdkafka: until the FIN, which the network can delay for any time, the commit equals a live client's reset in every byte.
Only a further request could show that the client is alive, and the admin client sends none after any answer. So the node must apply both commits or fail both.
Kafka applies both too, so this is a documented limit: `GroupStateTest.abandonedCommitWithALateFinRewindsALaterOne`.

**Tests.** `GroupStateTest.commitOnAnAbandonedConnectionDoesNotOverrideALaterOne` failed before. On real processes the offset went back in 0 of 4 attempts.

**Cost.** Clients without a member id that take turns to commit the same partition of one group wait 1 s at each turn.
