# N4: producer state exhausts the heap

**Found by** the independent core tester. At a heap of 768 MiB, two tables with about 215,000 Kafka producer states each ended the node, again at each start.

**Cause.** The limits were counts per table, whatever the heap. A voter holds the state three times.

**Fix.** Each node records its heap in the sequencer. Each state reserves the size of its full ring, and new producers are refused once all states take a tenth of the smallest heap.
Each table keeps a small guaranteed share. Forgetting idle producers early would have kept more producers available, but can count a retry twice.

**Test.** `ProducerTableTest.fullMemoryRefusesOnlyNewProducersOfTheTableThatFillsIt` failed without the bound.

**Left.** A cluster that an earlier release has already filled needs a larger heap to start.

**Cost.** Each GiB of heap admits about 210,000 Kafka states, 73,000 HTTP producers or 470,000 idempotency keys. One new command and a field in snapshot version 6.
