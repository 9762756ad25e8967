# N264: UPPER of a long string became a dead letter

**Found by** the independent tester of the SQL fixes. `UPPER` of 500,000 `ß` ran longer than 8 s.

**Cause.** The JDK copies its whole result for each character that expands. `LOWER` has the same cost for `İ`, and scans the whole word for each `Σ`.

**Fix.** `CaseConversion` converts a string above 1,024 characters in parts, and expands `İ` first.

**Test.** `CaseConversionTest`. It still passed with the JDK's methods back in `StringFunctions`, so `DeadLetterTest.caseConversionOfMillionsOfExpandingCharactersEnds` runs a whole task, and times out then.

**Cost and limits.** In such a string, only 32 characters on each side are certain to decide whether a `Σ` ends its word. A `Σ` still takes the JDK microseconds, so these parts report progress.
