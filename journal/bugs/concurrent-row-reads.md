# Concurrent reads of long rows exhausted the heap

**Found by** an independent test of the limits, with 1,000 reads of rows of 4 MB.

**Cause.** The quota counted reads and not bytes, and ended before the response was built. Each read had its own copy of the row.

**Fix.** The search asks `RowMemory` for the row's length before it decodes the row, or loads a chunk with a long one. A read without memory waits for it for 5 s and searches again, or gets 429. The memory is held until the response is written.

**Failed attempt.** Asking only before decoding kept the node alive, but each waiting read loaded its chunk twice: 662 of 10,000 reads succeeded, against 3,178 now.

**Test.** `StoredDataMemoryIT.concurrentReadsOfLongRowsAreAnsweredOrRefused`.

**Cost.** Clients that stop reading long rows can hold that memory until their timeout of 60 s. Rows up to 8 KiB do not need it.
