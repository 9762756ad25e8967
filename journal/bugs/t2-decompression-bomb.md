# T2: the size of the test bomb was halved

**Found.** By the independent review of changed tests. Commit 50de0e2 replaced a zstd bomb of 4 GiB with gzip members of 2 GiB.

**Cause.** That commit made nodes reject batches above 64 MiB, and the test needed one that is still acknowledged. Gzip members were, because the node read only
the last trailer. So valid events in such a batch were acknowledged and became one dead letter.

**Fix.** A gzip batch that can have a second member is measured, and rejected like any other.

**Test.** `KafkaPoisonBatchIT` sends 4 GiB as zstd and as gzip members, and expects `MESSAGE_TOO_LARGE`. A member of 2 GiB whose trailer states 0 bytes is acknowledged, and must become
one dead letter at the executor's limit of 64 MiB, as in the original test. `RecordBatchTest` covers both too.

**Cost.** Gzip batches above 64 KB are scanned for a member header.
