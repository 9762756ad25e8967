# A Java producer could hang through a restore

**Found by** the analysis of [an earlier hang](starting-node-requests-rebootstrap.md), and listed as a known issue.

**Cause.** A restore changes the cluster id, so a new connection got `REBOOTSTRAP_REQUIRED`. kafka-clients 4.4 then closes all connections inside its loop over their responses.
The next response throws, and the callbacks of all requests in flight are dropped.

**Fix.** A mismatch closes the connection. The client then asks another node for metadata, or returns to its bootstrap servers once it can reach none, and neither path drops a callback.
Ignoring the mismatch would let it write to another cluster at a known address.

**Test.** `ApiVersionsTest.javaProducerCompletesItsSendsWhenANewConnectionFindsAnotherCluster` hangs without the fix. The test after it covers the return to the bootstrap servers.

**Cost.** The client needs a failed attempt at each known node before it returns to its bootstrap servers, and each attempt is a warning in that node's log.
