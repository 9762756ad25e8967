# G2: Kafka Connect counted aborted and repeated events

**Found by** two independent testers, of leads and of clients. A view counted the events of aborted transactions, and 709,617 of 600,000 events after a SIGTERM while one node was paused.

**Cause.** The mirror's consumer reads uncommitted records by default. A stopping task waits 5 s for its records (`WorkerSourceTask.finalOffsetCommit` in Kafka 4.4), but its producer waited 30 s for the silent node.
One unconfirmed record holds back the offset of its source partition, so all later records were sent again.

**Fix.** `mirror.properties` sets `read_committed`, a request timeout of 1 s, short backoffs and a buffer of 4 MiB. With the default worker, the original run then counted 600,000. The manual also raises the two timeouts of the worker.

**Test.** `KafkaConnectIT`, with an aborted event and with a paused node.

**Cost.** Events wait for the commit of their transaction. A stop while the whole cluster is unavailable for longer than the timeouts still repeats events, as a crash does.
