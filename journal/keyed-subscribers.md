# Keyed subscribers: push while current, pull otherwise

## Problem

Each of 20,000 sellers' browsers follows one key. With [a thread per stream](event-streams.md), every window woke 20,000 threads. Each took the cache's global lock twice, stored its one row there,
filled a bit set as long as the page, parsed its row three times, and handed a buffer to an event loop. Each stream also reserved 512 KiB of heap, so a node refused them at about 2,500.

## Roofline

One write per subscriber and window cannot be avoided. On loopback the writer also runs the reader's TCP input and the acknowledgement. A profile on a busy machine gave 27 µs per write:
19 in the kernel (2.6 of them to wake the reader), 3.5 in Netty, 0.8 for the look-up. So 19,000 subscribers cost the kernel alone about 45 ms on 8 cores, and 30 ms is out of reach at that size.

## Options

| Option | Verdict |
|---|---|
| Keep the threads, and only fix the index and the lock | Rejected on paper: two thread switches remain for each write |
| Rewrite every stream as a state machine on its event loop | Rejected on paper: catching up, large rows, sorting and each error would exist twice, or lose their blocking form |
| **Park the thread while a broadcast serves its position** | Kept. The broadcast handles no error: it releases the subscriber, whose thread repeats the step. A parked stack costs 2.6 of a stream's 7 KiB |
| Read only the partition that has the key | Not built. With thousands of keys a node needs every partition |

Three smaller changes belong to it, and were not measured alone:

- **The index** compares each row's prefix with the previous row's, and reads an integer or plain string directly. An integer's code is exact, so a look-up parses nothing.
- **Buffers** are 4 KiB, and 64 KiB only while a node-wide quota lasts. Stalled clients can make others use small buffers, but cannot refuse them.
- **Opening** shares its read barrier and its listing with all concurrent requests, so the main loop gets one task at a time.

## Measurements

The command of [Browsers](../docs/browsers.md#many-subscribers) on a quiet machine, three runs in turn; `seller_totals` at 300,000 events/s. The old code had its limit of streams lifted. All runs were exact.

| 19,000 subscribers on one node | A thread each, 4 event loops | Broadcast, 6 event loops |
|---|---|---|
| Added to the Kafka reader's delay, p50 in ms | 139, 118, 130 | 40, 46, 44 |
| p99 | 1,021, 558, 592 | 103, 105, 106 |
| Kafka readers' p99 event delay; 67, 64, 67 with one subscriber | 73, 64, 79 | 78, 72, 61 |
| Node CPU-seconds | 147, 130, 146 | 86, 90, 94 |
| Worst window when all move to another node, in ms | 3,584, 3,922, 4,012 | 3,344, 3,314, 3,367 |

The aim was to add at most 100 ms, which these runs miss by 3 to 6. Two later changes are not in them:

| Change | Gain |
|---|---|
| An event is one buffer with its chunk framing, and a subscriber searches the catalog only after a change | Event-loop CPU per write, in turn on an overloaded machine: 17.8, 18.6 and 19.9 µs against 18.5, 22.5 and 22.4 |
| A loop of its own accepts connections | Not measured. The resumptions took up to 3.4 s, which fits connection attempts that a full backlog had dropped |

With both, `648c351e` meets the aim at this size. It alternated with an event loop on each of the 8 cores, on a quiet machine:

| | 6 event loops | 8 |
|---|---|---|
| Added p50 | 36, 37, 33 | 31, 30, 31 |
| Added p99 | 91, 91, 82 | 80, 74, 80 |
| Kafka readers' p99 event delay | 64, 63, 64 | 68, 67, 70 |
| Worst window when all move to another node | 3,408, 3,877, 3,160 | 3,506, 4,362, 3,906 |

Six stay: eight gain 10 ms here, but cost the other readers 4, and resume more slowly. The loop that accepts connections did not shorten the resumption, so the guess about the backlog was wrong.

- **Wrong guess:** that a write costs 5 µs, so that four event loops would do.
- With three nodes on one core, 19,000 clients that gave up after 5 s never all connected: each abandoned attempt had already cost its token check. The load's clients wait 20 s for a response; an `EventSource` waits longer.
