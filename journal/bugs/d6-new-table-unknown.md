# D6: another node answered 404 for a new table

**Found by** the independent dataflow tester. Clients must not retry that status.

**Cause.** A node looked the name up in its own catalog, which lags by milliseconds.

**Fix.** Before it answers 404, and before it shows the catalog or a table, a node waits for a barrier in the log. Concurrent requests share one.

**Test.** `ClusterApiTest.nodeKnowsAChangeThatAnotherNodeHasAcknowledged`.

**Cost.** Those requests take a commit longer, and wait out an election. Kafka's error for an unknown topic is retriable, and stays.
