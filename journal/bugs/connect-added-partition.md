# The events of an added source partition were late

- **Found by** an independent test of the clients.
- **How it showed.** A topic grew from 2 to 4 partitions. Until the connector's refresh, final windows had half of their events.
- **Cause.** Tasks reported only their own partitions, so the table counted as fully copied.
- **Fix.** A task announces each partition that it sees in the topic's description as not copied. The connector refreshes every 30 s instead of 600, which is within the watermark's wait.
- **Test.** `KafkaConnectIT.watermarkWaitsForAPartitionThatIsAddedToTheTopic`.
- **Cost.** Windows wait for the refresh.
