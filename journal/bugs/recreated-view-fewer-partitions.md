# `DROP VIEW` stopped a group's other views for 5 minutes

**Found by** an independent test of the clients. After a view was dropped, or created again with fewer partitions, classic Java and kafka-python groups read nothing for 300 s.

**Cause.** Both clients commit before they rejoin, and retry `UNKNOWN_TOPIC_OR_PARTITION` until `max.poll.interval.ms`. Kafka answers the same, but here a drop is the documented way to start a new topic.

**Fix.** A member's commit of a partition that does not exist succeeds, and stores nothing. A commit from outside the group, as by an admin client, keeps the error.

**Test.** `GroupTest.memberCommitsTheOffsetsOfADroppedViewWithoutStoringThem`.

**Cost.** One read barrier for such a commit, so that a node that is behind does not discard the offsets of a new view.
