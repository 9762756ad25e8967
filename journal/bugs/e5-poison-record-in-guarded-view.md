# E5: a poison record was lost to a view that guards the call

**Found.** By the independent dataflow tester. A view whose `FILTER` excludes the fatal argument had a total of 1 instead of 1,001.

**Cause.** The mark named every view of the scan that contains the call.

**Fix.** The executor announces a 30-bit hash of the function and its arguments before each call. The mark holds the view and that hash, and a marked call fails
like one that throws. So exactly the views that make the call reject the record.

**Test.** `PoisonRecordIT`, with the views `guarded` and `same_call`.

**Cost.** None measured. Hashes are computed only for suspected and marked records.

**Other options and limits.** Marking one view at a time would also be exact, but would cost three executors for each view that makes the call.
