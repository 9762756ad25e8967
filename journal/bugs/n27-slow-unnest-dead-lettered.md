# N27: a valid event with large arrays became a dead letter

**Found by** the independent limits tester. `SUM(quantity * prices[item_index])` over two arrays of 100,000 elements "ran longer than 8000 ms", and delayed the table's other views by 30 s.

**Cause.** Each row of an `UNNEST` scanned the array's text from its start, and computed every function of the record again, so the cost was quadratic.
The watchdog saw progress only between records, views and UDF calls. Only views with a UDF or a pattern got a scan of their own.

**Fix.** `RecordScope` computes the calls that read no element once per record, and `CollectionIndex` finds elements and map keys. Each vector of rows and each built-in call on text
reports progress, in views without `UNNEST` too. A view with `UNNEST` gets its own scan when it is late, and a record that computes for 300 ms marks its plan as slow.

**Test.** `LargeUnnestTest` and `WorkerProcessTest.builtInFunctionsThatAdvanceDoNotTimeOut`. On real processes the tester's event is counted, and so are 500,000 elements with `a[o]`, in 1.3 s. Beside a quadratic `ARRAY_CONTAINS` of 44 s, the table's other view was 0.8 s late.

**Cost and limits.** Progress counts only up to 10¹⁰ units of work per record and view, since a cost that is inherently quadratic could otherwise stall a table for days. The timeout applies beyond that,
so such a record takes longer than before to become a dead letter. Failing at that limit was rejected: a search that ends early is counted with its whole text, and would have become a dead letter.
