# An indented row of a keyed table broke a stream

Found by an independent test of the clients.

A view joined an `ARRAY` after its aggregate. The producer had indented it, so the event's `data:` line ended inside the row, and subscribers lost the window.

**Cause.** The value was [published unconverted](nested-column-after-aggregate.md), with its line ends.

**Fix.** Level 2 converts it. For plans of level 1, `RowEncoder` turns line ends into spaces, and `RowSet` does so for the results that are already stored.

**Test.** `LookupJoinTest.planOfTheFirstLevelPublishesNoLineEnd` and `RowSetTest.storedRowHasNoLineEnd`.

**Cost.** One more pass over each row that a node decodes for HTTP, eight bytes at a time. Kafka consumers get stored results as they are, which is valid JSON.
