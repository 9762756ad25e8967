# Who owns Kafka Connect's position

## Problem

Connect saved the offsets, and the table remembered intervals of stored offsets per leader epoch, with timestamps to guess whether an offset was reused. Two copies of one fact disagreed in three ways:
a restored source with older timestamps lost records (N220), an offset without a topic id was applied to a new topic (N222), and after a restore of Spillway a restarted task omitted the lost records.

## Decision

The table commits one position per source partition with each batch: the end offset, and the leader epoch and checksum of the last record. The task reads it at its start, and checks that record at the source.
The sequencer compares only offsets. Whether two records are the same is decided where both can be seen, in the task.

| Question | Choice | Rejected |
|---|---|---|
| How the task reads the position | OffsetFetch of a reserved group, with the Kafka settings that it already has | HTTP needs a second address and credential |
| A batch of the previous task commits after that read | The node cuts the overlap at the position, as before | Fencing needs a write at each start, and without one the new task would fail |
| A truncation with a higher leader epoch, which used to continue at the divergence | The task fails | A restored source reuses epochs, so its divergence can be reported too late, and records are skipped |
| How an operator continues | A setting whose name holds the lost record's offset and checksum, and which raises a generation | A plain offset would apply again at the next loss. Without the generation, a batch that overtakes the first would be taken for a duplicate |
| Connect's own offsets | Saved under another key, and only read to tell a first start | Under the old key, a table that is restored to before its first batch would start too late |
| An offset without a topic id | Refused until a setting names the topic | Nothing stored says which topic it is from |
| A source that is restored under a running task | The last record is read again after 3 s of silence | Checking at every poll discards each prefetch |
| A running task whose table has lost its position | A final error when one batch lacks its predecessor three times in 5 s | Resuming at that batch, as before, omits the records in between |

## Costs

A task that is idle for 3 s pays one further fetch, so `fetch.max.wait.ms` defaults to 100. An unclean election now needs an operator.
A position never expires, and takes about 300 bytes. The intervals remain in `Version8SourceOffsets`, to replay old entries and to derive the first position.
