# N43: an object inside an indented event still counted

**Found by** the independent tester of the SQL and input fixes. It happened after 20 truncated lines, or if the first line of the event ended with a brace.

**Cause.** Failed joins were limited by their number, and a line with a last brace counted as complete.

**Fix.** The limit counts scanned bytes. Such a line is parsed if the next one starts with `,`, `]` or `}`, or has not arrived.

**Test.** `EventReaderTest.indentedObjectContinuesAfterALineThatEndsWithABrace` and `indentedObjectIsJoinedAfterManyTruncatedLines`.

**Cost and limits.** Joining still ends after 40,960 short truncated lines in one input.
