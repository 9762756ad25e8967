# K3: ApiVersions 5 ignored the cluster id

**Cause.** The node advertised version 5, but did not read the cluster id and node id that KIP-1242 adds. A client that reached another cluster at a known address continued there.

**Fix.** A mismatch gets `REBOOTSTRAP_REQUIRED`, and one field without the other `INVALID_REQUEST`, as from a Kafka 4.4 broker. A restore and a forced recovery change the id, so such a client starts again from its bootstrap servers.
A mismatch [now closes the connection](java-producer-hangs-through-restore.md) instead.

**Test.** `ApiVersionsTest`.
