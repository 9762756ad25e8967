# N381: a long literal was copied for each operator above it

**Found** by the independent limits tester. Six views with a literal of 900 kB below 180 additions ended every resident executor when it loaded its plans, so other tables stalled too.

**Cause.** The compiler found equal calls by the encoding of their whole subtree, and kept each encoding. That takes the depth times the size, while every limit counts the size.

**Fix.** `CallIds` encodes a call with the ids of the calls among its arguments.

**Test.** `ExpressionMemoryIT.longLiteralIsNotCopiedForEachOperatorAboveIt`.
