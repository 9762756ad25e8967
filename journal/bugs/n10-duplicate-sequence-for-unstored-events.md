# N10: `DUPLICATE_SEQUENCE_NUMBER` for events that were dropped

**Found by** the independent client tester. Two concurrent sends of @platformatic/kafka 1.35 had the same sequences. The second got the code that means stored, and 264 of 384 events counted.

**Cause.** `RetryBehavior` took every unknown client with ApiVersions 3 for sarama. The node then cut off a prefix of the batch that nothing had compared.

**Fix.** Sequences are trusted only for clients whose source we have read, by their software name. sarama sends "sarama" (`broker.go`, 1.46 and current).
For any other client nothing of such a batch is stored, and it gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as from Kafka.

**Tests.** `ProduceTest.removesStoredSequencesOnlyForAClientThatKeepsThem` and `uncomparedRetryIsSuccessOnlyIfItsSequencesIdentifyRecords`.

**Cost.** An unknown client that regroups correctly gets an error instead of success.

**Rejected.** Comparing the prefix works only where it ends on the border of a remembered batch, so sarama would still need its name.
