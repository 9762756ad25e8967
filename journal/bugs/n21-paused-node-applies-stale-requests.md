# N21: a resumed node counted retried requests twice

**Found by** the independent client tester. After one node was paused for 625 s, a view counted 1,416,480 of 1,001,000 events.

**Cause.** Clients had timed out and retried on another node. The resumed node read their first attempts from its sockets, after the idempotency keys had expired.

**Fix.** `StallDetector` marks each connection that is accepted or read between a stall of over 5 s and the first poll that empties the backlog. Its requests get 503, except reads.
A request that waited over a minute inside the process gets 503 too.
A marked Kafka connection is closed at its next Produce, OffsetCommit or DeleteGroups, and the client retries.

**Tests.** `PausedEndpointTest` and `ConnectionTest.appendsNoBatchThatMayHaveWaitedThroughAPause`.

**Cost.** Until about 20 ms after the backlog is empty, new writes also get 503.

**Rejected.** Closing all connections when the node loses its incarnation would disturb clients at each short failover, and would miss a stall that costs no incarnation.
A request that the network itself delays for 10 minutes still needs `Producer-Id`.
