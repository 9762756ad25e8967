# Half of kafka-python's records without keys failed

**Found by** an independent test of the clients. On a healthy cluster, they got `POLICY_VIOLATION`, and `flush()` raised nothing.

**Cause.** kafka-python has kafkajs's fingerprint: no ApiVersions on the connection, and leader epoch 0. The check then failed every third request that differed from its predecessor, and this client interleaves its partitions' retries.
The same guess gave a final error to all valid batches beside an invalid one.

**Fix.** A fingerprint selects only who must retry, and a final error needs [records that were seen to move](../producer-retries.md#kafkajss-messages-without-a-key).
A valid batch beside an invalid one gets a retriable error. The final error is listed first, because kafkajs acts on the first.

Failures among 500 records at 100 a second, with three nodes. One run each, and with keys no client had any.

| Client | Before: distinct, equal values | After |
|---|---|---|
| kafka-python 2.3 limited to Produce 7 | 388, 394 | 0 |
| sarama 1.22 | 160, 179 | 0 |
| aiokafka | 0, 0 | 0 |
| kafka-python 2.3, confluent-kafka 2.14, kcat, Java 4.4 | Not run this way | 0 |

kafkajs 2.2.4 without keys still stores nothing, also with its own timestamps and with overlapping sends. franz-go and sarama 1.62 were not run. They send ApiVersions 3, so the check does not apply.

**Test.** `PartitionCheckTest`.

**Cost.** kafkajs gets its final error after up to one attempt per partition: about 5 s with 12 partitions and the manual's settings, and minutes with the default backoff.
A connection remembers about 512 refused batches.
