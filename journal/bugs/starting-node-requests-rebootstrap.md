# A starting node made a Java producer hang

**Symptom.** On a starved machine, `RestartIT.restartsOverlap` ended with 104,012 events that were never acknowledged, although the cluster had been healthy for 90 s. Some were stored.
The producer's I/O thread had logged `There are no in-flight requests for node 0`, 0.2 s before a restarted node logged that it listens.

**Cause**, inferred from that time and from the bytecode of kafka-clients 4.4.0. A starting node checks its Kafka port by binding and closing it, and could accept a connection in between.
It did not know its cluster yet, so it answered ApiVersions with `REBOOTSTRAP_REQUIRED`. The client then closes all its connections while it still iterates over their responses.
The next response throws, and the callbacks of all requests in flight are dropped. Their batches wait for `delivery.timeout.ms`, which our settings disable.

**Fix.** The check of the port accepts nothing. A node without a cluster id closes the connection of a client that names one.

A real mismatch met the same bug of the client, and [now closes the connection too](java-producer-hangs-through-restore.md).

**Test.** `ApiVersionsTest.disconnectsWhileTheClusterIsUnknown`. The hang itself was not reproduced.
