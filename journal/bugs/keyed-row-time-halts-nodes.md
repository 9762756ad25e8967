# One row of a keyed table halted every node

Found by an independent test of the SQL planner and engine.

A joined table got the time `9999-12-31T23:59:59-05:00`. All nodes exited half a second later, and again at each restart.
The same value in a row of an inner aggregation made that whole row a dead letter, so a second aggregation had a wrong total (`inner-row-time-range`).

**Cause.** The value is stored as `+10000-01-01T04:59:59Z`, and the parser knew only years of four digits. `RowProjector` let the resulting `DataException` reach the thread's handler.

**Fix.** The parser reads signed years, over the whole range of a `TIMESTAMP`. That also repairs stored rows, so it applies at feature level 1.
A stored value that still does not convert becomes a failure in the mirror, and fails only the events that read it. Refusing such times at input would have left affected clusters down, and expressions can compute them too.
The other readers of stored values (joins after the aggregate, inner rows, `order_by` and row filters) already report a failure of the row, or parse with `java.time`.

**Test.** `StoredValueTest` writes and reads the limits and random values of every scalar type, in each epoch unit. It found a second gap: a negative year of nine digits was taken for an epoch number.

**Cost.** None. During a rolling upgrade, an event with a signed year counts on a new executor, and is a dead letter on an old one.
