# N45: kafka-python 2.0.2 delivered gaps as rows

**Found by** the independent tester of the endpoint fixes. After the fix of G5, a reader of `window_receipts` got 21 records of NUL bytes in 20 s.

**Cause.** That client does not hide control records. It also fails on the batch without records that 0.2.0 sent.

**Fix.** A Fetch before version 11 gets the next readable rows, or nothing.

**Test.** `FetchTest.oldClientGetsOnlyTheRowsAroundGaps`.

**Cost and limits.** Such a client's position stays before a gap at the end of the stream, and each of its fetches searches that gap again.
