# W16: a dead letter kept only 1 MiB of its event

**Found.** In the independent list of promises, from the manual. An acknowledged event of up to 8 MiB could not be repaired from its dead letter.

**Cause.** Every row was cut at 1 MiB.

**Fix.** The first row of a record keeps 16 MiB, which covers any HTTP event and any undecodable batch.

**Test.** `DeadLetterTest.deadLettersStayCompressedAndLongPayloadsAreBounded`, `LargeRecordTest.theDeadLettersOfManyViewsHoldALargePayloadOnce`.

**Cost.** A row of `dead_letters` can have 32 MiB.

**Above 16 MiB.** A compressed Kafka record of 16 to 64 MiB was still cut. It can only have arrived in a batch of at most 16 MiB, so its row now holds that batch and the record's index.
No bound changes. `LargeRecordTest.aDeadLetterKeepsAllOfARecordAbove16Mib` decodes the value from the row. The cost is that such a payload needs a Kafka library to read, and includes the batch's other records.

| Rejected | Why |
|---|---|
| The whole value | Its row could pass 100 MB, which every reader of the shared stream would have to hold |
| Compress the value again | The sender's compression can be stronger, so 16 MiB is not guaranteed |
| Refuse such records | Valid ones work, and the manual allows them |
