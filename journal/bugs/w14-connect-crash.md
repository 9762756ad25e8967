# W14: a crash of Kafka Connect counted records twice

**Found by** the independent review of the second release, in the documents.

**Cause.** Connect saves its source offsets at intervals. After a crash it reads the later records again, and sends them with a new producer id, in other batches and to other partitions.
`MirrorSourceTask.convertRecord` puts no source offset into the record, so a node could not tell a repeated record from a new one.

**Fix.** The transformation `AddSourceOffset` labels each record with its source partition and offset. A node splits such a batch by source partition, and the sequencer keeps the stored intervals of offsets for each (`SourceOffsets`).
A batch inside one is acknowledged, and one across a border is split by its node and appended again. Four details keep this from skipping new records:

- Each record names its predecessor, so a batch that overtakes another, or follows a failed one, is not stored. Offsets alone would not do, because compaction and transactions leave gaps.
  A task's first record needs none: Connect saves only offsets up to which all is acknowledged.
- The source's id covers the topic id, because a topic that is created again starts at offset 0.
- A source without state, as after `DROP TABLE` or 7 idle days, resumes at the lowest batch that arrives three times. The Java producer retries only its oldest unacknowledged batch.
- A task fails if a partition's offsets go backward within one topic id.

**The first version could drop records**, as a developer's review and the independent client and operator testers found before its release:

| Trigger | Cause | Fix |
|---|---|---|
| Connect's offsets are reset to fill a recreated or restored table, after a task has sent later records | One number stood for all lower offsets | Intervals. Past 4,096, the lowest is forgotten, which can only repeat records |
| The source is truncated | Offsets are reused | A record with a later timestamp than all stored ones is new, and cuts off the intervals. A batch also names the highest timestamp before it, because otherwise a later batch could raise that bound first |
| A recreated topic's first offset equals the old one's last | The transformation took it for a repeated call | It compares the identity of the record's offset map |
| A source has no topic ids | A recreated topic, or another cluster with the same alias, has the same source id | The task refuses such a source |

The client tester also stopped a task with one value of 1.5 MB. The example now raises `max.request.size`, and has the default `buffer.memory`, which was small only to shorten a clean stop.

The client tester then broke the second version twice. Each clean restart on a transactional source adds an interval, so a limit of 32 made a reset count records twice.
And a topic that was created again under a paused connector kept its old id. The transformation now reads the id again after 1 s, and fails if the position continues in another topic.

That version still skipped records of a [recreated topic](n222-connect-skips-recreated-topic.md) and of a [truncated partition](n220-connect-skips-reused-offsets.md). Their fixes moved the checks of topic ids and offsets into a task of our own.

**Tests.** `AddSourceOffsetTest` covers the labels. `KafkaConnectIT.crashRepeatsNothing` kills a real worker twice with SIGKILL, and creates the topic again. `DeduplicationTest` and `SourceOffsetTest` cover the rules and the splitting.

**Cost.** A node decompresses and compresses Connect's batches; other producers pay one comparison. One source partition uses one node at a time. Entry version 7 has a new kind of producer key, and snapshot version 8 its table.
A configuration with `ClearPartition` works as before, at least once.

| Rejected | Why |
|---|---|
| Connect's exactly-once mode | It needs transactions, and an offsets topic in the target cluster |
| A sink connector over HTTP, the earlier favorite | It must store each range of offsets before sending it, and compaction can change a range before its retry |
| Source offsets as Kafka sequences | Sequences may have no gaps |
| Recognizing the batches by a client id | A forgotten setting would silently count twice. The marker is the timestamp, which the batch header shows |
