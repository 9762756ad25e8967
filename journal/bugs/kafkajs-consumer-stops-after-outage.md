# A kafkajs consumer stopped permanently after an outage

**Found by** an independent test of the clients. After all nodes were silent for 25 to 45 s, up to a third of the consumers crashed with `Failed to find group coordinator` and `restart: false`.

**Cause.** In kafkajs 2.2.4, `findGroupCoordinatorMetadata` asks each known broker once, ignores timeouts and resets, and then throws an error that no `retry` setting covers. A silent node cannot influence that.

**Fix.** The manual and the example call `run()` again after such a crash. A program without that listener can still stop.

**Test.** `KafkaJsIT.exampleConsumerContinuesAfterNoNodeNamesItsCoordinator` injects the timeouts into the real client.

**Cost.** The example also repeats a permanent error, such as a missing right, once a second.
