# N40: a complete event was taken for a Debezium envelope

**Found by** the independent tester of the SQL and input fixes. After the fix of F4, an audit event with `op` and a `source` object was a dead letter, or was read from its `after`.

**Cause.** Those two members outweighed any columns at the top level.

**Fix.** Such a record is the event if `before` and `after` add no column to it, unless `source` has Debezium's `connector` or `db`.

**Test.** `EnvelopeTest.topLevelEventMayUseTheNamesOfDebezium`.

**Cost and limits.** A record with at most half of the table's columns and no row stays a dead letter, because it may be a truncate with added members.
