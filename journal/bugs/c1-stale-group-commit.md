# C1: a stale commit rewinds a group's offsets

**Found by** the independent client tester. After a coordinator's pause of 1.8 s, or a partition of 5 s, committed offsets went from 1,000 back to 100.

**Cause.** A commit was an unconditional write to the key-value store. The old coordinator kept its proposal queued, or read the request from its socket
after the pause, and the sequencer applied it after the next coordinator's writes. Group state and deletions had the same flaw.

**Fix.** The membership alone determines a group's coordinator. Every write of a group now names the membership epoch at the request's arrival, and the sequencer
rejects it in any other epoch (`PutValuesInEpoch`). Within one epoch, one node's queue orders all writes. Two twins were found by reading:
a coordinator looked only every 200 ms whether it had lost a group, so it could keep an outdated one; and a request that waited for its group's load could be overtaken by a later one.

A version per group was considered and not built. A resumed coordinator would read the current version first, and then write the old offset under it.

The epoch alone was not enough. The independent tester of the storage changes cut a coordinator off from its clients too, and TCP delivered the abandoned commit after the node had
the group again. A connection that is older than the node's latest loss of a group now cannot change that group (`CoordinatorHistory`, `commitThatTheNetworkDelayedPastAnotherCoordinatorIsRejected`).

**Tests.** `KeyValueStoreTest` and `GroupStateTest.commitOfAFormerCoordinatorDoesNotOverrideALaterOne`; each failed with its half of the fence taken out.
On real processes, offsets went back in 0 of 10 pauses and 0 of 7 partitions.

**Cost.** A commit that is in flight at any change of the membership gets the retriable `COORDINATOR_NOT_AVAILABLE`. A client reconnects once when its group returns to a node. One new command in entry version 5.

**The admin client of librdkafka** does not retry `NOT_COORDINATOR`, so its first change on an older connection failed: 4 to 6 of 6 clients after each of four partitions.
When groups return to a node, it now closes each such connection once it has been idle for 200 ms, and 0 of 6 failed. Connections that have never accessed a group, or have produced, fetched or joined, are left alone,
because their clients retry, and kcat exits if all its connections close. A request that races with the close still fails, as with any disconnect.

`GroupStateTest.idleAdminClientReconnectsAndCommitsAfterItsGroupHasReturned` shows that. For the other connections, the error is a documented limit: `commitNeedsANewConnectionAfterItsGroupHasReturned`.
In another run, 2 of 6 clients failed at every attempt with both releases. The likely cause is that librdkafka never evicts a group's cached coordinator on that error (`rd_kafka_coord_cache_evict` is called only for transactions).
