# M8: one gzip or Snappy batch halted a node

**Found.** By the independent clients tester and the independent reviewer. A gzip batch with 30,000 empty members halted each node that it was sent to. So did a
Snappy batch while the temporary directory was unusable.

**Cause.** Admission decompressed on the main loop. The JDK's gzip stream recurses for each empty member, and Snappy unpacks its native library at first use.
Executors, and for gzip also the HTTP and Kafka endpoints, had the same faults.

**Fix.** `IterativeGzipInputStream` reads members in a loop. Admission reads the sizes that Snappy blocks declare, without the library. Executors load it from
the cache directory, and a failure to load it is no evidence against a record.

**Test.** `RecordBatchTest.readsAnyNumberOfEmptyGzipMembers`. The Snappy case was run on real processes only: 101 of 101 events were counted.

**Cost.** None measured.
