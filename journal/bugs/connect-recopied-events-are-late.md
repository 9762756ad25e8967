# Events that Kafka Connect copied again were late

- **Found by** an independent test of the clients.
- **How it showed.** After a table was restored or created again, a fifth to a third of what the restarted task copied was late. So were some events if Connect started before the table existed.
- **Cause.** The old task reported that it had caught up, from acknowledgements that the new table lacked. A new task could send records before its first report had succeeded.
- **Fix.** A report names the position that it assumes, and the node ignores it if the table lacks that. A task announces all partitions of a topic, also those of other tasks, before its first record. A record that a transformation drops no longer stands for earlier ones in flight.
- **Test.** `KafkaConnectIT.watermarkOfATableThatIsCreatedAgainWaitsForTheRestartOfTheTask` and `CopyProgressTest`.
- **Cost.** Each report reads the table's positions first. The fix needs the new connector jar.
