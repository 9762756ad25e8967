# N322: a source topic named `heartbeats` stalled Kafka Connect

**Found by** the independent client tester. No record of any topic arrived, and the task stayed `RUNNING`.

**Cause.** `MirrorSourceConnector` copies heartbeat topics whatever `topics` says, and MirrorMaker 2 creates one by default. It has no table, so the task's `send()` waited for its metadata without a timeout.

**Fix.** The example configuration sets `heartbeats.replication.enabled=false`.

**Test.** The source of `KafkaConnectIT.mirrorsMorePartitionsThanTheTableHasAndRepeatsNothingAfterAStop` has such a topic.
