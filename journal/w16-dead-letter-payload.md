# W16: a dead letter kept only 1 MiB of its event

**Found.** In the independent list of promises, from the manual. An acknowledged event of up to 8 MiB could not be repaired from its dead letter.

**Cause.** Every row was cut at 1 MiB.

**Fix.** The first row of a record keeps 16 MiB, which covers any HTTP event and any undecodable batch.

**Test.** `DeadLetterTest.deadLettersStayCompressedAndLongPayloadsAreCut`, `LargeRecordTest.theDeadLettersOfManyViewsHoldALargePayloadOnce`.

**Cost.** A row of `dead_letters` can have 32 MiB.

**Other options and limits.** A compressed Kafka record of 16 to 64 MiB is still cut. Its row could pass 100 MB, which every reader of the shared stream would
have to hold.
