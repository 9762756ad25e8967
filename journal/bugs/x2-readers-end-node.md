# X2: readers of a large row exhaust a node's heap

**Found by** the independent limits tester: 400 subscribers of `dead_letters`, over HTTP or Kafka, and one malformed event of 1 MiB.

**Cause.** Every bound assumed that a record batch is small, but a batch is read whole and a row can have many megabytes. A review of each route and API found the other rows of this table.

| Memory | Bound |
|---|---|
| A system stream's rows, per HTTP subscriber | They are in the shared cache, and a subscriber holds only a position |
| Three copies of a large row while it is decoded, and one per distinct query | It is a page of its own, read once into its final array. Filters and `max_payload_length` do not parse a long value |
| The filters in the cache's keys | They count toward its size |
| Lists of windows, before a response counted as streamed | As many reads may start as may stream |
| A Fetch's first batch of each partition, and its decompressed copy | `FetchMemory` is acquired before the copy. A fetch that gets none drops all rows and waits in order |
| Unsent Kafka responses, and 64 KiB of unprocessed input per connection | The longest holders are closed past 256 MiB |
| The responses of Metadata, ListOffsets, DescribeConfigs, OffsetFetch, ListGroups and DescribeGroups | 16 of each at a time, for at most 8,192 requested entries |

**Tests.** `EventStreamTest.subscribersShareOneCopyOfALargeDeadLetter`, `WindowQueryTest.largeRowIsSelectedWithoutACopyAndItsValueIsNotParsed`,
`FetchTest.readersOfALargeRowTakeTurnsAndDelayNoOtherReader` and `ConnectionTest.closesAHolderOfUnprocessedInputAtTheMemoryLimit`.

**Cost.** Kafka readers of large rows wait for each other. HTTP readers of more distinct large rows than the cache holds decode them repeatedly, and are slow.

**Parsed requests** counted only with the size of their frames. That was [fixed later](n29-request-parsed-before-it-is-counted.md).

**Runs.** The node survives the tester's script with both protocols and both payloads. With a heap of 768 MiB, 48 HTTP and 48 Kafka readers each got their part of 24 rows of 7 MiB within 8 s, beside 30 stalled Kafka readers.
