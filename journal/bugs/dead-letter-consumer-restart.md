# A caught-up consumer skipped its dead letters at a restart

**Found by** an independent test of the clients. A librdkafka group with `dead-letters:orders` had committed every row. After a later dead letter of another table had expired, `lost_rows` was 1.
At its restart, the consumer got `OFFSET_OUT_OF_RANGE`, and skipped five retained rows.

**Cause.** The committed offset was compared with the start of the whole topic. It stayed behind, because unreadable rows were sent as a batch without records, and librdkafka commits only past records.

**Fix.** A fetch of `dead_letters` is out of range only below a deleted row that the user may read. A group's `lost_rows` uses the rights of the user whose name it starts with.
Unreadable rows at the end of a stream are sent as a control record, so automatic commits advance, also in `window_receipts`.

**Tests.** `LimitedRightsIT.groupThatHasReadItsDeadLettersLosesNoneWhenAnotherTablesExpire`, `DeletedRowsTest`, and `FetchTest.gapIsAControlRecordAlsoForAClientWithCompression`.

**Cost and limits.** No format changes. Deleted receipts are not recorded by view, so a reader of `window_receipts` that commits only its own rows is out of range once the last of them has expired.
