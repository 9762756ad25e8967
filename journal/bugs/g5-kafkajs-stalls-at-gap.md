# G5: kafkajs stalls at a gap

**Found by** the independent client tester. With `read:VIEW`, kafkajs fetched the same offset of `window_receipts` without end.

**Cause.** A gap was a batch without records. kafkajs keeps only the records of a batch (`decodeMessages.js`), so it never saw the batch's last offset.

**Fix.** A client that gets uncompressed batches gets a control record at the gap's last offset. kafkajs hides it and advances (`isEmptyDueToFiltering`).

**Test.** `BatchDecompressorTest`.

**Cost.** A client that does not know control batches, which Fetch 4 introduced, would show the record, so [old clients get none](n45-gap-delivered-as-row.md).

**Rejected.** Skipping to the next readable row leaves the gap at the end of the stream, where kafkajs would never commit its position.
