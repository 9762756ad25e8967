# N4: producer state exhausts the heap

**Found by** the independent core tester. At a heap of 768 MiB, two tables with about 215,000 Kafka producer states each ended the node, again at each start.

**Cause.** The limits were counts per table, whatever the heap. A voter holds the state three times.

**Fix.** Each node records its heap in the sequencer. New producers are refused once all states take a tenth of the smallest heap, and growing ones at an eighth.
Each table keeps a small guaranteed share. Forgetting idle producers early would have kept more producers available, but can count a retry twice.

The first fix reserved each state's largest size. The independent tester of the storage changes showed that 56,000 producers of one request then excluded all new ones for a week.
States now count their present size (`shortLivedProducersTakeOnlyTheMemoryOfTheirBatches`).

**Test.** `ProducerTableTest.fullMemoryRefusesOnlyNewProducersOfTheTableThatFillsIt` failed without the bound.

**Left.** A cluster that an earlier release has already filled needs a larger heap to start.

**Cost.** Past the [sizing](../../docs/operations.md#sizing) of the heap, new producers are refused until states expire, where they used to replace idle ones. One new command and a field in snapshot version 6.
