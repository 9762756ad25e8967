# N384: searches kept a copy of all escaped text that they passed

**Found** in the code by the independent limits tester, and reproduced by the lead. With 300 lookups in a map of 4 MB whose keys have escapes, a valid event ended eight executors and became a dead letter. `ARRAY_CONTAINS` did the same.

**Cause.** To compare a key or an element, a search unescapes it into the arena, which is only truncated after the batch. Each search so added the size of the collection. `JSON_VALUE` and the fields of an unnested row use the same code.

**Fix.** A search truncates the arena after each comparison. The event is then counted. On a busy host, the node still killed three executors in most runs before one finished it; the searches take 1.5 s.

**Dismissed.** The tester's other lead, that the reasons of dead letters exceed their reservation: with 200 failing views and reasons of 460 characters, 1,500 events were all dead letters, and 15,000 got 413. No process ended.

**Test.** `ExpressionMemoryIT.searchKeepsNoCopyOfEscapedText`.
