# N47: a list of lost dead letters ended with a disconnection

**Found by** reading the code. `/v1/dead-letters` sent status 200 and then closed the connection.

**Cause.** The headers were sent before the first read.

**Fix.** The handler first reads the last `limit` offsets, and answers 503 if that fails.

**Test.** `WindowQueryTest.lostRecentRowsGetAnErrorStatus`.

**Cost and limits.** Rows that exceed the cache are decoded twice. If gaps make the list reach further back, a lost chunk there still closes the connection.
