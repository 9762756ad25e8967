# N41: Debezium's metadata filled a column named source

**Found by** the independent tester of the SQL and input fixes. After the fix of F4, a row without `source` got the connector's object as text.

**Cause.** Every column that `after` lacked kept the value of the envelope.

**Fix.** Only a `ROW` column keeps `source`, `transaction` or `updateDescription`.

**Test.** `EnvelopeTest.onlyARowColumnReadsTheMetadataOfDebezium`.

**Cost and limits.** An upstream `ROW` column of such a name still reads the metadata where a row lacks it.
