# N323: the documented kafkajs producer gave up in an outage

**Found by** the independent client tester. After all nodes were down for 25 s, 8 of 8 producers had a failed `send()`. Where that send was stored, kafkajs rewound its sequence, and later sends to the partition got `INVALID_RECORD`.

**Cause.** The manual and the example gave `retry` only to the producer. Connections and metadata use the setting of the `Kafka` object, whose default is 5 retries.

**Fix.** Both give it to that object too.

**Test.** `KafkaJsIT.exampleKeepsConnectingDuringAnOutage`.

**The consumer.** The independent client tester also saw a kafkajs group pause for 67 s. After 5 retries a consumer starts again as a new member, whose join waits for the old one's session of 30 s, and longer through further failovers.
The first fix made that likelier, because the consumer inherits the short backoff. The example now gives it unlimited retries.
No automated test shows this part: two attempts, with a kill of all nodes and of the coordinator, also passed without it.

| Longest pauses of a group, in s | Earlier example | First fix | Now |
|---|---|---|---|
| 12 kills and pauses of the leader, 3 groups | 10 to 15 | 8 to 81 | 9 to 10 |
| A leader that stays dead, 6 groups | 1 to 44 | | 1 |
| A leader that stays paused, 6 groups | 4 to 36 | | 5 to 11 |

**Cost.** The example waits for a wrong address without end.

**Not fixed at the node.** A producer with the earlier settings still gets `INVALID_RECORD` after such a send, until it is created again. Its next batch has a stored sequence and other values.
So has a retry that kafkajs has regrouped, or a request that the network has delayed. Storing such a batch would count those twice without an error.
