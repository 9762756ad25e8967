# W10: batches that a client renumbers

The loss below was [later closed](../producer-retries.md#no-success-without-a-comparison) with a final error. Regrouped events remain a documented limit.

**Found by** the independent list of promises, as an admitted limit. A client that gives up on a batch raises its epoch and numbers its other batches from 0.
The Java client does so without a request (`TransactionManager.bumpIdempotentProducerEpoch`), so only content links the two epochs.

**Fixed.** A renumbered batch was compared only with the last 8. One that had waited on a previous leader behind more than that counted twice.
From entry version 5 it is compared with the batches of earlier nodes too: `DeduplicationTest.recognizesARenumberedBatchOfAPreviousNodeBehindManyNewerOnes`.

**Open, because two histories send the same bytes.** All events below have the same create time, and the node cannot know which responses arrived.

| The node receives, in epochs 0 and 1 | One history | The other |
|---|---|---|
| [a], then [a] | The response was lost, and the batch is renumbered: 1 event | The client gave up on a batch, and an equal event was next in its queue: 2 |
| [a, b, c], then [b, c] | Only a expired, and the rest is regrouped: 3 | All three expired, and equal events follow: 5 |

**Shown with a real client.** librdkafka 2.14 ran both histories of the second row against a node, with `message.timeout.ms=6500` and explicit timestamps, through a proxy that lost the first response and then refused connections for 4 s.
The two pairs of batches were equal in every byte except the producer id and the checksum. The client reported 1 failure and 2 successes in one history, and 3 and 2 in the other. The view counted 5 in both, where 3 and 5 are right.

The sources agree. librdkafka expires single messages (`rd_kafka_broker_toppar_msgq_scan`), raises its epoch without a request (`rd_kafka_pid_bump`), and batches the rest again.
The Java client expires whole batches and renumbers the others unchanged (`TxnPartitionMap.startSequencesAtBeginning`), which gives the first row. Neither sends what it has given up.
Asking again does not help as it does [for kafkajs](w11-kafkajs-send-across-partitions.md): after a retriable error both histories send the same batch again.

So any rule is wrong for one column. A digest per record would make the second row right for events with unique ids, but lose equal ones, and every node would have to decompress every batch.

**No refusal is safe.** Both clients also raise the epoch after one invalid or oversized batch (`handleFailedBatch`, and "message sequence gap" in `rdkafka_request.c`), so producers that follow the manual send new epochs too.

| Refuse | What breaks |
|---|---|
| Every new epoch | Such a producer stops for good after one bad batch |
| A new epoch's batch that equals a stored one | That is the ordinary renumbered retry, now counted once. It would be reported as failed although it is stored |
| A new epoch's batch with a create time before the last stored one | Applications may set create times. One that sends event times out of order would lose valid batches after one bad one |
| Producers with a delivery timeout | No request carries that setting |

Two tests in `DeduplicationTest` are expected to fail. The documented settings disable the delivery timeout.
