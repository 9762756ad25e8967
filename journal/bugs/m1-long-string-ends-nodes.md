# M1: one long string ended every node

**Found.** By the independent limits tester. One acknowledged event with a key of 60 MB and two derived columns, or of 8 MB and 40, exhausted a heap of 768 MiB,
and did so again at each start.

**Cause.** A result is encoded in chunks, but a row is whole, and no bound covered it. Its text was copied four times, into arrays that doubled. Reading found
two twins. The number of rows evaluated at once followed the average group, although the largest can be adjacent. A dry run counted a key that views share once,
although each view gets a copy at the split.

**Fix.** `RowBound` counts a view's largest row as state, in the worst case and in the dry run, so such a batch is rejected before it commits. Shared keys count
for each view. Rows are evaluated by the size of the largest group. Long rows are compressed from their source, large arrays grow by an eighth, and scratch
arrays are released. A row that passes the limit all the same gets `null` and `_error` for the columns that do not fit.

**Test.** `LargeRecordTest`. On real processes both events are rejected, and one of 17 MB is published. Directories that a2f426a left in both crash loops
started at 768 MiB and published the whole key and the exact count: with 0 of 2 and 11 of 40 derived columns, and an `_error`.

**Cost.** The bound of a row comes from `LengthBound`, so it can reject a string of megabytes whose row would have been shorter. One very long key makes its
window evaluate one row at a time.

**Other options and limits.** Streaming a row column by column would have made those old rows exact. It was not built: every subscriber would have to hold a row
of 328 MB, and one that cannot would never read a later window.

## Large rows of many views

**Found.** By the independent tester of the dataflow fixes. Two acknowledged events of 640 KB gave each of 50 top-k views two rows of 15 MB, and ended a node
of 768 MiB at each start.

**Cause.** A row below 16 MiB is not reserved, because each thread encodes one at a time. But a result that waited between two chunks released its rows only if
it had no top-k, evaluated one row at a time and had not stopped at a partition boundary. Even then it kept an array of up to 16 MiB.

**Fix.** After every chunk but the last, `ViewFinalizer` frees evaluated rows above 64 KiB and the encoder's buffers. The next chunk evaluates them again, without
counting their omissions twice.

**Test.** `PausedResultTest`. Without the fix, each waiting result retained 2.8 MB in all five cases, including the one without top-k and partitions.
On real processes all 50 views then published both rows at 768 MiB.

**Cost.** Up to one batch of rows, at most 512, is evaluated again for each chunk.
