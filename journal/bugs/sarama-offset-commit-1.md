# Older sarama repeats rows

**Found by** a tester's run of sarama 1.22, whose commits closed the connection.

**Cause.** Without a retention setting it sends OffsetCommit 1, whatever the node advertises (`offset_manager.go`). kafka-clients 4 no longer parses that version.

**Fix.** `OffsetCommitVersion1` converts the request to version 2. The responses are equal.

**Test.** `ConnectionTest.storesTheOffsetsOfOffsetCommit1` sends the bytes that sarama's encoder writes. sarama itself was not run again.

**Cost.** None.
