# N28: a long literal column filled the disk

**Found by** the independent limits tester. A view with a literal of 200,000 characters turned a request of 110 KB into 2 GB of results, on a disk of 1,200 MiB.

**Cause.** `ResultBound` left literals out, because compression removes repeated text. But results are compressed in batches of 128 KiB, and each batch stores the text again.
Column names, many short literals and a key that is selected many times were missing too. Literals inside calls were counted.

**Fix.** Each row counts its share of one copy of the constant text per batch, and each repeated reference counts as a number. An overall top-k counts only the rows that it keeps.
Counting literals in full was rejected: a label of 200 characters would count 200 bytes a row, and takes less than one.

**Test.** `ResultBoundTest` compares the bounds with the stored bytes. The tester's request gets 413 on a real node.

**Cost.** None for ordinary views.

**After the fix.** Its tester filled the disk with 4,000 numeric literals, because only the text of strings counted. Now that of every literal does, and `ResultBoundTest` has the case. On a real node with a disk of 400 MiB, that request gets 413, and the next event is accepted.
