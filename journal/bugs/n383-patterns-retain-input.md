# N383: each pattern kept a copy of its last input

**Found** by the independent tester of N380's fix, which had missed this twin. With 400 patterns, one event of 900 kB ended a node at each start. Before the aggregate, a valid event of 4 MB became a dead letter.

**Cause.** Each call decodes its own `String`, which the matchers held until their next search. The parsed replacement of `REGEXP_REPLACE` stayed in the same way.

**Fix.** `Regex` releases an input or a replacement of more than 256 characters after its search.

**Test.** `ExpressionMemoryIT.patternsDoNotKeepACopyOfALongInput`.
