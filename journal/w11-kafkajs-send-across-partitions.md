# W11: a kafkajs `send()` across partitions

**Found by** the independent list of promises, as an admitted limit. `sendMessages.js` of kafkajs 2.2.4 has two separate defects.

**Fixed: moved partitions.** A retry goes only to the nodes that have not answered this send. If a failed node's partition moves to one that has, its messages are omitted and the send succeeds.
Clients without ApiVersions 3 are now given one leader for all partitions of a table, so a send is one request and is retried whole: `KafkaJsIT.messagesWithKeysAreCountedOnceWhenTheirPartitionsMove`.

kafkajs asks only connected nodes for metadata, so its leader must not be its seed. It sends ApiVersions only to the seed. That node therefore names another, and any other node names itself.

**Cost.** One such producer uses one node at a time. After a failover it may change nodes at each refresh of its metadata.

**Open: messages without a key.** The partitioner runs again for each attempt, and is round-robin. The retry of [a] is [a] in the next partition, with that partition's sequence and a new create time.
A second send of an equal message has exactly the same bytes. `KafkaJsIT.messageWithoutAKeyIsStoredOnceAfterALostResponse` is expected to fail.
Overlapping sends are as ambiguous, because a failed one returns its sequences and later takes new ones.

| Rejected after reading the client | Why |
|---|---|
| Advertise one partition | `findLeaderForPartitions` silently drops messages that name another |
| Advertise the other partitions without a leader | Keyed messages for them are never sent |
| A broker id per partition | kafkajs tracks answers by connection, and shares the seed's among all ids with its address |
