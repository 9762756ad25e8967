# G4: the system streams skip rows with status 200

**Found by** the independent tester of leads. `from=TIME` past retention started at a later row, and `/v1/dead-letters` returned 0 of 5 retained rows.

**Cause.** The index did not know which windows it had deleted. `limit` counted offsets, which deleted and unreadable rows have too.
A twin: each table's dead letters expire separately, so an open or resumed stream passed deleted rows while another table kept an older one.

**Fix.** `DeletedRows` keeps, for each table, the end offset, the latest window end and the time of its deletions. A reader gets 410 if it may read that table and would miss rows.
`from=earliest` must pass the gaps that already exist, so its event id carries the time of the subscription until it is past them. The newest rows are found by counting backward in the index.

**Tests.** `EventStreamTest.systemStreamSkipsOnlyRowsThatWereDeletedBeforeItOpened`, `WindowQueryTest.recentRowsAreCountedAcrossAGap`, `DeletedRowsTest` and `LimitedRightsIT`.

**Cost.** The snapshot has up to 1,024 more entries. A user who may read fewer receipts than `limit` scans every archive of receipts.
For deletions by an earlier release only an upper bound of the time is known, so a time shortly after them also gets 410.
