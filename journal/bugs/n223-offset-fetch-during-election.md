# N223: librdkafka consumers stalled if a node failed during their OffsetFetch

**Found by** an independent tester of the changes. After a kill of the leader, 7 of 24 consumers kept their assignment and read nothing, and 6 of 24 kcat processes exited.

**Cause.** librdkafka does not repeat an OffsetFetch after `COORDINATOR_NOT_AVAILABLE` or `NOT_COORDINATOR`. The first became common with the fix of [N130](n130-recreated-view-with-more-partitions.md),
whose write fails at any change of the membership. The second also hit release 0.4.0, when a group moved just after its assignment.

**Fix.** For librdkafka, the node tries again, and then reads the offsets behind a barrier without being the coordinator. If that fails too, it answers `COORDINATOR_LOAD_IN_PROGRESS` and disconnects.

**Test.** `GroupStateTest.librdkafkaGetsItsOffsetsAcrossAChangeOfTheMembership`.

The first version of that answer ignored the group's members: [N320](n320-moved-group-skips-recreated-view.md).

**Not reproduced.** One kcat of that tester exited with "Broker: Unknown topic or partition". In 24 kills and pauses of the leader, all 576 kcat groups read a row, and none of 53,413 Metadata responses had an error.
librdkafka 2.0.2 also reports that code when its own cache has no entry for a subscribed topic (`rd_kafka_metadata_topic_filter`, and the normalization of that code in `rdkafka_cgrp.c`), so the message does not show that a node sent it.
