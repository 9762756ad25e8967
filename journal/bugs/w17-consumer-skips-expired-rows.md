# W17: a Kafka consumer skips expired rows silently

**Found by** the independent list of promises, as an admitted limit. At the start of a topic this is Kafka's own behavior, and a documented limit: `FetchTest.defaultConsumerSkipsDeletedRowsWithoutAnError`.
For HTTP, gaps in `dead_letters` are now [reported](g4-system-streams-skip-rows.md).

**Fixed inside `dead_letters`.** Each table's dead letters expire separately, and a consumer passed such a gap silently even with `auto.offset.reset=none`. A gap that precedes a deleted row which the user may read
now holds one row that says so (`DeletionNotices`). That works with every client and policy, needs no state, and moves no consumer. It costs one more fetch per gap.
Test: `FetchTest.consumerOfDeadLettersLearnsOfDeletedRowsAndSkipsNoRetainedOne`.

**Cause of the rest.** The node answers `OFFSET_OUT_OF_RANGE`, and the client applies `auto.offset.reset`. A Fetch does not carry that setting, so all policies get the same answer.
We read `FetchCollector` of the Java client 4.4, `rdkafka_fetcher.c` and kafkajs's `consumerGroup.js` for another one.

| Answer | Result |
|---|---|
| A retriable code | The consumer stalls silently |
| A code that the client reports | Java throws at every poll, librdkafka reports and retries, and kafkajs throws. None moves its offset, so a consumer with `earliest`, as in our examples, never recovers, and one with `none` loses its documented exception |
| Such a code once, and then `OFFSET_OUT_OF_RANGE` | A Java application with `earliest` gets an exception that it has opted out of, and one with `none` gets another than the one that it catches |
| A row that reports the loss | A view's rows have the user's schema, so readers would take it for a result |
| The oldest retained rows | Silent with `none` too |
| `OFFSET_OUT_OF_RANGE` at a gap in `dead_letters` | With `earliest` the consumer repeats the rows before the gap without end. With `latest` it skips retained rows |
| Keep rows until every group has read them | One abandoned group fills the disks and stops all input |

So no fix is possible at the node. Two consumers at the same deleted offset, with `earliest` and with the default, send the same Fetch; the first must continue without an error, and the second must get one.
They differ only in the ListOffsets that follows, which equals an application's own call of `seekToEnd` or `endOffsets`, and so cannot be refused or answered falsely.

The alerts on `spillway_consumer_group_lost_rows` and retention use report the loss to the operator.
