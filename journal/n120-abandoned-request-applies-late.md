# N120: an abandoned request applied after a partition

**Found by** the independent history tester. A `DROP VIEW` and a retention of 5 s timed out during a partition. TCP delivered them after it, and they deleted the results of later, acknowledged changes.

**Cause.** `RequestOrder` sees no delay before the node's host.

**Fix.** An administrative request starts only if its connection is still open after a wait for the client's FIN: 500 ms on a connection that was idle for over a second, otherwise 5 ms.

**Test.** `AbandonedRequestTest`.

**Cost.** That wait, which also adds to the second within which `RequestOrder` takes requests for concurrent. The request of a client that half-closes its connection is not applied.

**Not covered.** The request still applies if the FIN is later than the wait, if a proxy or the client keeps the connection open, or if a pipelined request hides the FIN.

**Rejected.** A 503 whenever the subject has changed since the connection's last response would also refuse ordinary requests from a connection pool.
