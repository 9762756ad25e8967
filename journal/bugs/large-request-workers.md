# Workers made one large request slower than no workers

Found by an independent test of the core. One request of 8 MB, with a UDF of 1 ms, delayed its window by 40 s, against 12 s without a launcher. The node sent 4 GB, and evicted workers whose tasks were queued on its link.

Each task carried its whole batch, and tasks take 10 to 40 ms. A node now decompresses a large, costly batch once (`LargeBatches`), and gives each task a batch of its own records. An invalid batch is still sent whole, so it stays one dead letter.
The same script then took 1.4 s and 70 MB, in one run.

Larger tasks were rejected, because they are aborted at 300 ms. A cache on the workers would still send the batch to each of them, and needs a new protocol. Cutting the request at ingest would change what commits atomically, and not help Kafka batches.

Tests: `LargeBatchTest` and `RecordBatchTest`. The cost is one decompression of such a batch on the main loop, and up to 36 MiB of heap outside the memory pool.
