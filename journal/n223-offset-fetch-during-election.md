# N223: librdkafka consumers stalled if a node failed during their OffsetFetch

**Found by** an independent tester of the changes. After a kill of the leader, 7 of 24 consumers kept their assignment and read nothing, and 6 of 24 kcat processes exited.

**Cause.** librdkafka does not repeat an OffsetFetch after `COORDINATOR_NOT_AVAILABLE` or `NOT_COORDINATOR`. The first became common with the fix of [N130](n130-recreated-view-with-more-partitions.md),
whose write fails at any change of the membership. The second also hit release 0.4.0, when a group moved just after its assignment.

**Fix.** For librdkafka, the node tries again, and then reads the offsets behind a barrier without being the coordinator. If that fails too, it answers `COORDINATOR_LOAD_IN_PROGRESS` and disconnects.

**Test.** `GroupStateTest.librdkafkaGetsItsOffsetsAcrossAChangeOfTheMembership`.

**Cost.** An answer from another node does not record the group's views, so N130's protection of that group starts at its next assignment.
