# N48: Kafka Connect stalled on a slow link

**Found by** the independent tester of the SQL and input fixes. After the fix of G2, a backlog stopped at 48,106 of 100,000 events over a link of 100 KB/s.

**Cause.** Requests grew to 300 KB, and each attempt passed the timeout of 1 s.

**Fix.** `mirror.properties` has batches of 16 KiB and a timeout of 2 s. That run then ended within 80 s, and the run of G2 still counted 600,000 of 600,000.

**Test.** `KafkaConnectIT.backlogPassesASlowLink`.

**Cost.** Smaller batches; their throughput was not measured. A link that cannot carry one request in 2 s still stalls.
