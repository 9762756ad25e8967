# W17: a Kafka consumer skips expired rows silently

**Found by** the independent list of promises, as an admitted limit. It remains open for Kafka: `FetchTest.defaultConsumerLearnsOfDeletedRows` is expected to fail.
For HTTP, gaps in `dead_letters` are now [reported](g4-system-streams-skip-rows.md).

**Cause.** The node answers `OFFSET_OUT_OF_RANGE`, and the client applies `auto.offset.reset`. A Fetch does not carry that setting, so all policies get the same answer.
We read `FetchCollector` of the Java client 4.4, `rdkafka_fetcher.c` and kafkajs's `consumerGroup.js` for another one.

| Answer | Result |
|---|---|
| A retriable code | The consumer stalls silently |
| A code that the client reports | Java throws at every poll, librdkafka reports and retries, and kafkajs throws. None moves its offset, so a consumer with `earliest`, as in our examples, never recovers, and one with `none` loses its documented exception |
| The oldest retained rows | Silent with `none` too |
| `OFFSET_OUT_OF_RANGE` at a gap in `dead_letters` | With `earliest` the consumer repeats the rows before the gap without end. With `latest` it skips retained rows |
| Keep rows until every group has read them | One abandoned group fills the disks and stops all input |

The alerts on `spillway_consumer_group_lost_rows` and retention use report the loss to the operator.
