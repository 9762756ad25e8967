# W14: a crash of Kafka Connect counts records twice

**Found by** the independent review of the second release, in the documents. It is still open: `KafkaConnectIT.crashRepeatsNothing` shows it.

**Cause.** Connect saves its source offsets at intervals. After a crash it reads the later records again, and sends them with a new producer id, in other batches and to other partitions.
In Kafka 4.4, `MirrorSourceTask.convertRecord` puts no source offset into the record. So a node cannot tell a repeated record from a new one with equal content, and no setting changes that.

**Designs.** None was built.

| Design | Obstacle |
|---|---|
| Connect's exactly-once mode | It needs transactions, and an offsets topic in the target cluster |
| A transformation adds the source offset as a header, and nodes skip what they have seen | The sequencer commits whole batches without reading their records, and a repeated batch can overlap a stored one in part |
| A sink connector sends ranges of offsets over HTTP, with `Producer-Id` and `Producer-Sequence` | It must store each range before sending it, so that a restart repeats the same request. This needs no change of the nodes, and is the best candidate |
