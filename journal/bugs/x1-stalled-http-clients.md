# X1: clients without a token stopped the HTTP endpoint

**Found by** the independent limits tester. 4,000 clients requested a dashboard file and did not read it. Producers and `/healthz` then got no answer.

**Cause.** Each unsent response held direct memory, without a quota. Neither had parsed headers, pipelined requests or TLS input, and idle clients could occupy all 10,000 connections.

**Fix.** Each connection reports what it holds to `ConnectionTable`, which closes the longest holders at a limit. Connections that have had an authorized request have a pool of their own.
The pools are per event loop, because a close that waits in another loop's queue frees nothing yet.

**Test.** `ConnectionTest.stalledClientsAreClosedAtTheMemoryLimit` and `idleClientsWithoutATokenCannotOccupyAllConnections`.

**Cost.** Under memory pressure, a slow client is disconnected before its 60 s timeout.

**Rejected.** A quota that refuses new requests bounds the memory too, but the stalled clients would keep it full.

**Regression.** The independent tester of this fix saw 342 of 1,000 healthy HTTPS uploads closed. A read that ended inside a TLS record retained the whole read buffer, and chunk sizes were charged like headers.
The partial record now moves to a buffer of its exact size, at the cost of a copy, and chunk sizes are not charged (`HeldBytesTest`).
