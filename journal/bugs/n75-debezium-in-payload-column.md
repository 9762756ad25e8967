# N75: Debezium inside a `payload` column counted as NULLs

**Found by** the independent SQL tester. Inserts and deletes of an outbox table counted with NULL keys.

**Cause.** Only the direct members of an ambiguous column were compared with the columns.

**Fix.** If it has `op` and `source`, so are its `before` and `after`.

**Test.** `EnvelopeTest.wrapperMayHaveTheNameOfAScalarColumn`.

**Cost and limits.** Such a record is a dead letter; it is not unwrapped.
