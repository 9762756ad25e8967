# Admission control, the warm-up and large results

Figures are from a shared 32-core AMD EPYC virtual machine under load from other jobs.

## Which signal refuses input

The promise is a bounded delay and at least 90% of capacity under overload. `OverloadTest` offers 1,200
records/s to three simulated nodes that can do 600, with a delay limit of 5 s.

| Signal | Accepted, records/s | Worst window |
|---|---|---|
| Age of the oldest unpublished window alone | 543 | 11.5 s |
| The router's backlog at 75% of the limit, with the age as a second limit | 600 | 3.9 s |

The age is a late signal. At twice the capacity it reaches the limit when twice that much work is queued,
and keeps rising until the queue is empty. Then the executors idle while producers back off. The backlog
falls as soon as input stops. The age stays, because it also sees a slow merge or a stuck window.

## Warming up the merge

One node's share of a peak second of `curio.sql` (375,000 events in 300 partials, 75,000 keys), in a fresh
JVM. The time is from the close to the encoded results: split, merge of 8 contributions, top-k, encoding.
Three runs each.

| Synthetic windows beforehand | Warm-up | First window | Second window |
|---|---|---|---|
| 0 | | 435, 522, 546 ms | 29, 31, 32 ms |
| 40 (kept) | 1.0 to 1.2 s | 8, 10, 11 ms | 10, 12, 12 ms |
| 200 | 2.0 to 2.2 s | 8, 11, 12 ms | 11, 13, 19 ms |

The first version warmed up beside real work. A restarted node took its key groups at once, and its first
window spent 424 ms in the merge. Now a node asks for its first incarnation only when it is warm.

## Results above the frame limit

Frames were limited to 128 MiB, and a result travels as one chunk. A second of malformed input at peak, or
a long window of long keys, would have stopped one owner after another. The exchange cut large
contributions into fragments, but that was no help: it sent them all at once into a send queue of 64 MiB,
which drops the tail every time. Both were found by reading, not by a test.

Fragments with flow control in the exchange and in chunk replication would remove the limit. We took the
smaller change: frames between nodes may have 1 GiB, and the fragments are gone. On two real nodes, a
1-minute window with two results of 203 MB each committed 6.5 s after its end.

## Bounding the state of accepted input

Tables were measured only after aggregation, so a backlog could hold any amount of state. `WindowMemoryIT` sends 40,000
distinct keys of 10 KB, which compress a hundredfold and more, to a node with a 384 MiB heap. The node ran out of memory after 8 s of the test.

| Option | Verdict |
|---|---|
| Compressed bytes times an assumed ratio | No ratio is a bound: repeated bytes compress 30,000-fold in zstd |
| The measured state per record | Learned from short keys, it misses the first second of long ones, which is the case to cover |
| A limit on the key length, with dead letters past it | It drops valid records, and at 4 KiB per record the bound would refuse ordinary bursts |
| Spilling sorted runs to disk | The only complete answer, but results, replicas and the HTTP cache all hold a whole result too. Not built |
| A reservation from the plan and the batch's decompressed size (kept) | 155 bytes per record for `fraud`, so by calculation a node with 16 GiB can hold about 8 s of its peak. The test passes |

The decompressed size is not in a Kafka batch. zstd's block headers bound it at 128 KiB per block, which is close for large batches and far too
much for small ones, so those are decompressed. That happens only for tables whose views store strings.

The default limit fell from 40% to 20% of the heap. By reading the code, a long key exists in up to seven copies between the combiner and the replicated result.

Two things went wrong. With a memory limit of 1 byte, `OverloadTest` admitted one batch per window and did not drain, so the first 64 KiB of
reservations never refuse. And the first version of the system test lost rows to dead letters: the Java producer estimates its compression ratio, and
packed more than 64 MiB of repeated bytes into one batch.

A result above 1 GiB could never commit, with any heap. Admission now keeps a table below 768 MiB. If output columns still inflate the result, it is cut at
896 MiB with a row that says so, like groups whose `HAVING` fails. Splitting a result over several chunks would need no cut; it was not built then.
[memory-bounds.md](memory-bounds.md) continues from here.
