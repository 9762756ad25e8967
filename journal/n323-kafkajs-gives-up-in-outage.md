# N323: the documented kafkajs producer gave up in an outage

**Found by** the independent client tester. After all nodes were down for 25 s, 8 of 8 producers had a failed `send()`. Where that send was stored, kafkajs rewound its sequence, and later sends to the partition got `INVALID_RECORD`.

**Cause.** The manual and the example gave `retry` only to the producer. Connections and metadata use the setting of the `Kafka` object, whose default is 5 retries.

**Fix.** Both give it to that object too.

**Test.** `KafkaJsIT.exampleKeepsConnectingDuringAnOutage`.

**Cost.** The example waits for a wrong address without end.

**Not fixed at the node.** A producer with the earlier settings still gets `INVALID_RECORD` after such a send, until it is created again. Its next batch has a stored sequence and other values.
So has a retry that kafkajs has regrouped, or a request that the network has delayed. Storing such a batch would count those twice without an error.
