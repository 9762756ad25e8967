# N26: a batch of nearly equal events bypassed admission

**Found by** the independent limits tester. One request of 1,000,000 lines `{"n":"x"}` for 200 views was acknowledged. Its dead letters took 1.56 GB of a heap of 768 MiB, again after each restart.

**Cause.** `BatchSizer` capped a batch's record count at its compressed length, to disarm Kafka batches that overstate their count. The premise, a byte per record for its offset delta, is false:
HTTP lines have no offset delta, no node checks those of a Kafka batch, and consecutive numbers compress to 0.2 bytes each. Pre-encoded batches are Kafka batches.

**Fix.** The bound on memory uses the declared count, capped only by the bound on the decompressed size. A count that is too large costs a dry run, which measures the truth.
The backlog estimate at admission uses the exact count of an HTTP batch. The router keeps the capped count, which only sizes tasks and predicts demand: the exact one would need a flag in the replicated state.

**Test.** `BatchSizerTest.aBatchWithMoreRecordsThanBytesCountsEachRecord`, for lines and for Kafka records. On a real node the request gets 413 after a dry run of 23 s, and as many valid events are acknowledged after 4 s and published.

**Cost.** Dense batches take a dry run where others of their size did already. A compressed Kafka batch that overstates its count reserves more, until it is aggregated.
