# HTTP ingest: one request, one record batch

## Problem

The log stores Kafka record batches, and everything after it reads only those. An HTTP request has to become one without a second code path, and with the
same retry guarantee. Unlike a Kafka batch, its bytes must be opened on the node, so this is the only place where a node works per event.

## Decisions

- **Lines are split, not parsed.** A malformed line reaches the executor and becomes a dead letter, exactly like a Kafka record. Arrays and indented objects
  go through Jackson and are rejected whole on a syntax error, because there is no reliable next event.
- **The digest covers the uncompressed records.** A proxy or a client library may compress a retry differently, and that must not look like other content.
- **Bodies up to 32 KiB are encoded on the event loop;** larger or compressed ones go to a pool.
- **A sequence too old to compare is 409, not 200.** It is probably a retry, but it is also what a restarted producer sends when it reuses its name.
  Acknowledging would drop those events silently.

## Building the batch

Batches [now hold lines](width.md#http-store-the-body-as-it-is) instead of Kafka records. The zstd context per thread remains.

`spillway load-http --warm-up 40`: 2,000 connections, 4,000 requests/s of 5 events, 1,000 subscribers, one node on 2 cores of a busy machine. Alternating runs.

| Option | Event loop CPU (cores) | Acknowledgement p99 (ms) |
|---|---|---|
| Kafka's `MemoryRecordsBuilder`, which opens a zstd stream per batch | 0.53, 0.49, 0.48 | 44, 47, 44 |
| Kafka's record and header writers, with one zstd context per thread (kept) | 0.43, 0.45, 0.38 | 49, 47, 44 |

The builder's zstd stream was the top frame of the profile, and its `BufferedOutputStream` a quarter of all allocation. Replacing it saves 15% of the
event loops' CPU and does not move latency. What remains is flat: zstd 19%, `sendto` 19%, `epoll` 10%.

## Wrong guesses

- One core was expected to carry this load with a 10 s warm-up. It did not: the JIT compiler took a quarter of the core, the open-loop producers fell 14 s
  behind, and although nothing was lost, no figure of that run means anything. Two cores and 40 s of warm-up gave stable runs.
- With 10 s of warm-up the two options looked equal (0.45 and 0.46 cores), because the compiler was still running.

`EventReaderFuzzTest` ran under Jazzer for 605,070 inputs (121 s) with no finding.

## Many producers and subscribers

These runs predate release 0.1.0.

One node, with its executor, pinned to 2 cores of a 32-core AMD EPYC machine; clients on loopback. In the first case other work kept the load average above 25,
so its tails are noisy; the second ran on idle cores. Each run has 1,000 subscribers: 450 of `top_products`, 440 of one product each, 10 of all of `product_stats`, and 100 stalled ones.
Figures are p50 / p99 in ms, for each of three runs. A subscriber's figure is the time from the window's end to its last byte.

| Load | Acknowledgement | Top-k | One product | Whole view |
|---|---|---|---|---|
| 2,000 producers, 4,000 requests/s of 5 events | 11/49, 12/47, 11/44 | 60/94, 62/98, 64/103 | 62/105, 57/108, 57/95 | 88/137, 89/138, 88/121 |
| A Kafka burst of 150,000 events/s with uniform keys: 140,000 rows per window | | 40/88, 44/89, 42/91 | 243/323, 261/372, 259/336 | 338/415, 364/476, 359/407 |

The node uses 0.7 to 0.9 cores in the first case. In the second, each node that has subscribers decodes and indexes every window,
so give very wide views their own reading nodes, or read them through Kafka. The 100 stalled subscribers made no measurable difference to the others.

```sh
bin/spillway cluster start --nodes 1 --node-cpus 0-1 --max-workers 0 --data-dir data --sql examples/curio/curio.sql
bin/spillway load-http --warm-up 40
# The second case, in two terminals:
bin/spillway load --workload counts --keys uniform --base-rate 10000 --warm-up 12 --lead 3 --hold 24 --tail 2 --producers 8
bin/spillway load-http --producers 0 --warm-up 18
```
