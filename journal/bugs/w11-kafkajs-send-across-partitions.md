# W11: a kafkajs `send()` across partitions

The handling of messages without a key, below, was [replaced by a refusal](../producer-retries.md#kafkajss-messages-without-a-key), which closes the open cases.

**Found by** the independent list of promises, as an admitted limit. `sendMessages.js` of kafkajs 2.2.4 has two separate defects.

**Fixed: moved partitions.** A retry goes only to the nodes that have not answered this send. If a failed node's partition moves to one that has, its messages are omitted and the send succeeds.
Clients without ApiVersions 3 are now given one leader for all partitions of a table, so a send is one request and is retried whole: `KafkaJsIT.messagesWithKeysAreCountedOnceWhenTheirPartitionsMove`.

kafkajs asks only connected nodes for metadata, so its leader must not be its seed. It sends ApiVersions only to the seed. That node therefore names another, and any other node names itself.

**Cost.** One such producer uses one node at a time. After a failover it may change nodes at each refresh of its metadata.

**Fixed: messages without a key, after a fault that a node can see.** The partitioner runs again for each attempt, and is round-robin. The retry of [a] is [a] in the next partition, with that partition's sequence and a new create time.
A second send of an equal message has exactly the same bytes, from which we first concluded that no fix is possible. But the node can ask again: each retriable error moves the message on,
and back in its first partition a retry has the old sequence, because `sendMessages.js` rewinds it, and a second send has the next one.

So a Produce reads the producer's latest batches behind a barrier, unless it follows a successful one within 100 ms. If this connection has not acknowledged them within 1 s, and their values are now in other partitions, `RepartitionedRetries` refuses the request
until they are back, or until its layout repeats, as it does at once with a key or a partition. Tests: `RepartitionedRetryTest`, and two in `KafkaJsIT` with the real client.

The first version skipped the check after any success on the same connection. The independent tester of the change showed that a producer keeps connections to several nodes, so that its retry after a kill arrives on an old one: 7 of 82,820 events counted twice.

The cost is one barrier for each such request of a client without ApiVersions 3, and up to one retry per partition: 6 s with 12 partitions and the manual's settings, and minutes with the default backoff.
It also hits a producer that repeats equal messages, after each change of connection. `KafkaJsIT` now has the manual's retry settings.

**Open.** After a double count, the client's sequence in the first partition is one behind, so its later sends there get `INVALID_RECORD`. That rule is older than this fix, and keeps those sends from being dropped silently.
These cases need the client's view of what failed, which no request carries.

| Case | Why it stays |
|---|---|
| A prompt response that the network, or a pause of the client, delays past its timeout. kafkajs keeps the connection | The node sees a healthy connection. Checking there too would cost a producer of equal messages a rotation for each one |
| The first attempt commits after the check, or the retry comes after 9 minutes | The first has nothing to compare yet. The second equals a reconnection after the idle timeout |
| A send mixes messages with and without keys | Its batches get other members at each attempt, and the sequencer has only digests of batches |
| Overlapping sends | A failed one returns its sequences and later takes new ones, so a sequence no longer names a record |

**Failed attempt at the first case.** We made the node check every request that follows 1 s of silence, also after a prompt response. Then a real kafkajs sent one equal message every 6 s to 12 partitions, without any fault.
Each send after the first took 5.4 s instead of 20 ms with the manual's settings. With the default settings one failed after 13 s, and with 5 retries one after 8 s. A heartbeat event is far more common than the bug, so we took it out.
No threshold helps: the client's timeout is unknown, and a retry after it equals a second send at that time in every byte.

| Rejected after reading the client | Why |
|---|---|
| Advertise one partition | `findLeaderForPartitions` silently drops messages that name another |
| Advertise the other partitions without a leader | Keyed messages for them are never sent |
| A broker id per partition | kafkajs tracks answers by connection, and shares the seed's among all ids with its address |
| A negative broker id for all partitions but one, which the round-robin then skips | A send is two requests again, and a retry after a move repeats the one that was answered |
| Refuse all records without a key | One that names its partition has the same bytes, and the manual allows it |
