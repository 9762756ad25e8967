# W10: batches that a client renumbers

**Found by** the independent list of promises, as an admitted limit. A client that gives up on a batch raises its epoch and numbers its other batches from 0.
The Java client does so without a request (`TransactionManager.bumpIdempotentProducerEpoch`), so only content links the two epochs.

**Fixed.** A renumbered batch was compared only with the last 8. One that had waited on a previous leader behind more than that counted twice.
From entry version 5 it is compared with the batches of earlier nodes too: `DeduplicationTest.recognizesARenumberedBatchOfAPreviousNodeBehindManyNewerOnes`.

**Open, because two histories send the same bytes.** All events below have the same create time, and the node cannot know which responses arrived.

| The node receives, in epochs 0 and 1 | One history | The other |
|---|---|---|
| [a], then [a] | The response was lost, and the batch is renumbered: 1 event | The client gave up on a batch, and an equal event was next in its queue: 2 |
| [a, b, c], then [b, c] | Only a expired, and the rest is regrouped: 3 | All three expired, and equal events follow: 5 |

Any rule is wrong for one column. A digest per record would only turn the second row's duplicates into losses. A new producer id has no link to the old one at all.

**Rejected.** Refusing every new epoch would be exact, but clients also raise it after one invalid or oversized batch. Producers that follow the manual would then stop permanently.

Two tests in `DeduplicationTest` are expected to fail. The documented settings disable the delivery timeout.
