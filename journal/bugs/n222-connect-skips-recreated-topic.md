# N222: Kafka Connect skipped the first records of a recreated source topic

The open case below was closed when [the table got the position](../connect-position.md).

**Found by** the independent client tester. A topic was created again while Connect was stopped, and its records below the saved offset never arrived.

**Cause.** `MirrorSourceTask` saves only an offset, and seeks to it in whichever topic has the name. A transformation can neither read nor change that offset.
The twin: `AddSourceOffset` cached topic ids for 1 s, so a topic that was created again and outgrew the position within that time kept its old id.

**Fix.** `TopicSourceConnector` keeps Kafka's discovery of topics, but has its own task, which saves the topic id with each offset and starts another id at its beginning.
A consumer does not tell a record's topic id. So `SourceReader` reads the ids before it opens a consumer and again after each poll. If one has changed, it discards the poll and opens a new consumer.
The task finds the offsets that Kafka's task has saved, and takes them for the current topic's. `AddSourceOffset` refuses Kafka's connector, so that no configuration keeps the loss unnoticed.

**Tests.** `KafkaConnectIT.copiesAllOfATopicThatWasCreatedAgainDuringAStop` was expected to fail before. `SourceReaderTest` covers a running task.
With a real broker, release 0.5.0 counted 14,490 of 20,000 records. Now all are counted, whether Connect is stopped, paused or running.

The independent tester of the change read that the first version, with `auto.offset.reset=latest`, moved to the end again with each new consumer (`SourceReaderTest.startsAtTheEndOnlyOnce` failed before), ignored other values of that setting, and bounded a poll only by 10,000 records.

**Open.** The independent tester of the change showed that a partition which stays idle after the upgrade keeps its offset without an id: 350 of 400 records of a recreated topic were counted.
Such an offset now takes an outdated id from another partition of its topic and task: `SourceReaderTest.offsetWithoutATopicIdBelongsToTheTopicOfAnotherPartitionsOffset` failed before.
Without one, nothing that is stored says which topic it belongs to. Connect saves an offset only with a record that it has sent, and sending old records again counts them twice if the table has forgotten the partition or got them through `ClearPartition`.

**Cost.** One lookup for up to 8 MiB of polled records, at most 50 per second. Users change `connector.class`, and lose the mirror task's own metrics.

| Rejected | Why |
|---|---|
| The table refuses a new topic id that does not start at offset 0 | So does a topic whose first records are aborted or expired |
| Seeking the open consumer to the new topic's beginning | A response from the old topic can still be in flight |
