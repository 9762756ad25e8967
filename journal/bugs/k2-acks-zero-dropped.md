# K2: events with `acks=0` were dropped

**Seen.** kafka-go's default `Writer` reported 10,000 successes, and no event was counted.

**Cause.** An exactly-once table rejects a producer without idempotence, and the only signal with `acks=0` is a disconnect, which clients do not report. A refusal under overload, and the requests that were still buffered when the client closed, were lost in the same way.

**Fix.** Such batches are stored. The node retries a refused one every 200 ms, and meanwhile reads nothing from the connection. After the client's FIN it runs the remaining requests. An invalid batch no longer closes the connection, because that dropped the valid ones behind it.

**Rejected.** Giving each connection a producer id would also make unknown outcomes safe to retry, but costs replicated state for every short-lived client, for a mode that promises nothing.

**Tests.** `ProduceTest.storesTheValidBatchesOfAProducerWithoutAcknowledgements` and `refusalPausesAProducerWithoutAcknowledgementsAndLosesNothingAtItsDisconnect`.
