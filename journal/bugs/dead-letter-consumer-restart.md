# A caught-up consumer skipped its dead letters at a restart

**Found by** an independent test of the clients. A librdkafka group with `dead-letters:orders` had committed every row. After a later dead letter of another table had expired, `lost_rows` was 1.
At its restart, the consumer got `OFFSET_OUT_OF_RANGE`, and skipped five retained rows.

**Cause.** The committed offset was compared with the start of the whole topic. It stayed behind, because unreadable rows were sent as a batch without records, and librdkafka commits only past records.

**Fix.** A fetch or an event stream of `dead_letters` is out of range only below a deleted row that the user may read. A group's `lost_rows` uses the rights of the user whose name it starts with.
Unreadable rows at the end of a stream are sent as a control record, so automatic commits advance, also in `window_receipts`.

A reader of `window_receipts` whose view has windows longer than the retention had the same bug. Receipts expire in archives that name no view, so feature level 2 records the offsets of each view's last two.

**Tests.** `LimitedRightsIT.readerThatIsCurrentLosesNoRowWhenThoseOfOtherTablesAndViewsExpire`, `DeletedRowsTest`, `LatestReceiptsTest`, and `FetchTest.gapIsAControlRecordAlsoForAClientWithCompression`.

**Cost and limits.** The snapshot has a name and two offsets for up to 1,024 views. A reader that is two or more of its receipts behind is compared with the whole topic, as is an event stream of the receipts.
