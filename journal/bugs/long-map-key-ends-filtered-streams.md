# One long MAP key ended the filtered streams of a view

Found while checking every reader of stored values, after [a stored time had halted the nodes](keyed-row-time-halts-nodes.md), and by an independent test of the clients.

A materialized view published a `MAP` with a key of 60,000 characters. Streams with `key.COLUMN` ended with `internal_error` at that window, and requests with a filter or `order_by` got status 500 for it.

**Cause.** `RowSet` skipped other columns with Jackson, which limits a name to 50,000 characters.

**Fix.** `RowMembers` skips them as bytes, and Jackson reads only the selected value. A higher limit would have let producers fill Jackson's shared table of names.

**Test.** `RowSetTest`.

**Cost.** None.
