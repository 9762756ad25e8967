# N42: an envelope's member had the name of a column

**Found by** the independent tester of the SQL and input fixes. With a column `payload STRING`, a Connect record was a row of NULLs. With `schema` beside `payload ROW`, -2704.67 read as 999.

**Cause.** Only undeclared members started the search for envelopes.

**Fix.** A declared `schema` starts it too. So does a record whose only columns are scalar and named like wrappers, whether or not a view reads them. Such a wrapper is a dead letter.

**Test.** `EnvelopeTest.wrapperMayHaveTheNameOfAScalarColumn` and `connectSchemaGivesTheMeaningOfAValue`.

**Cost and limits.** These records are scanned twice and get no generated decoder. A first version also checked `before` beside a declared `after ROW`, which refused valid updates.
