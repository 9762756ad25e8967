# Results of any size

## The problem

A group's result was one array, one chunk and one message, and HTTP decompressed a whole window into one array.
`LargeResultIT` showed both on nodes with 384 MiB heaps:

| Case | Before | After |
|---|---|---|
| 50,000 rows of 10 KB, with 4 readers and 200 stalled ones | Exit, out of heap | Every row, filter and sort is right |
| 11,000 rows of 128 computed columns, on 3 nodes | The owner exits, out of heap | Committed, repaired onto an empty disk, and read by 200 concurrent Kafka clients |
| The same with 30,000 rows | Not run | The same; in one run the commit took 44 s and the restart with repair 10 s |
| 5,000 stalled HTTP readers, with pages | Direct memory is exhausted; the node survived | Readers past 768 get 429; tested with a limit of 1 |

With 350 columns, the result missed the test's 90 s on six busy cores. That run was not repeated.

## HTTP

A window is decoded in pages whose bounds depend only on their first row, so a stalled reader holds a position and no rows.

- `row_count` moved behind `rows`. In front, a filter would need two passes over the window.
- A filter runs on the thread that has the page. As a queued task it kept an evicted page in memory.
- An external sort would remove the limit on `order_by`, but would let any reader fill the disk. It was not built.

The second case of [the HTTP runs](http-ingest.md#many-producers-and-subscribers) was run alternately, on cores that other work shared (load average 19 to 70).
Figures are the p50 in ms of each run. One more run of whole windows failed with 503.

| | Top-k | One product | Whole view | CPU seconds of the HTTP threads |
|---|---|---|---|---|
| Whole windows | 43, 397, 141, 200 | 195, 1115, 508, 539 | 294, 1429, 815, 1076 | 11.0 |
| Pages of 4 MiB | 403, 357, 378, 349, 73 | 1063, 1135, 918, 790, 399 | 2302, 1658, 5562, 1447, 605 | 12.2, 12.1 |

Top-k is one page either way and varies ninefold, so these delays cannot show that the two are equal. Pages were slower in most runs,
and cost about a tenth more CPU. The comparison needs a quiet machine.

## The log

Every chunk is a `CommitResult` with an index and a flag for the last one, so a result of one chunk is still one command.
One command that lists all chunks was the alternative. A chunk's id is its proposal's id, and proposals are applied in order,
so it would have blocked the node's other results, or let garbage collection delete its chunks.

A result has one chunk in flight. Encoding and replication therefore do not overlap, but a chunk that is rejected for a stale
replica can be sent again without reordering.

The simulator ends chunks at 1 byte, 400 bytes or 2 MiB, each in a third of its seeds. Seeds 31,000,000 to 31,002,999 passed on 7e3bddd.

## A result that fits no disk

Disk space was reserved only after a batch's admission. So 8,000 rows of the 128 columns above, about 250 MB of results, were acknowledged
although two of three disks had 128 MiB (`FullDiskIT`). Such a result cannot commit.

| Option | Verdict |
|---|---|
| Compare with the node's own disk | It misses that case, and would stop a node with a full disk from ingesting. Not built |
| Reject the batch permanently | Free space changes, and librdkafka would drop records that fit a minute later. Not built |
| **Nodes report their free space, and the batch is refused above a quota** | Kept. Reports are rounded down to eight steps per doubling, so they rarely add a log entry |

The quota compares a bound before compression, and assumes that two other nodes admit as much at the same moment. So it refuses results that would have fitted.
Another program can still take the space after the admission.

## Paging on idle cores

The second case of [the HTTP runs](http-ingest.md#many-producers-and-subscribers) on `506d1e4`, in turn with that table's runs, had these p50 / p99 in ms: top-k 41/90, 40/54, 44/60; one product 233/400, 198/267, 216/325;
whole view 353/525, 321/386, 348/467. So **the median for one product is about 40 ms later** than before, and the other ranges overlap. The commits differ in more than paging.
