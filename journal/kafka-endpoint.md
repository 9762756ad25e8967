# The Kafka endpoint: making stock clients retry safely and move promptly

## Problem

Any node can store any batch, and the sequencer deduplicates. Stock clients assume one leader per
partition, refresh their metadata every five minutes, and differ in what they do after an error. The
endpoint must get exact counts and a quick failover out of them, without opening a batch.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a producer return to a node that rejoined? | `NOT_LEADER_OR_FOLLOWER` with a leader hint, once the membership is 2 s old | Accepting everywhere leaves the node idle for five minutes. Redirecting at once lets two nodes with different views redirect to each other |
| What does a node without the sequencer answer? | `REQUEST_TIMED_OUT`, then it disconnects, and it refuses Metadata | The code alone prompts no metadata refresh in the Java client. `NOT_LEADER_OR_FOLLOWER` does, but suggests that the batch was not stored |
| Which clients get zstd results? | Those that sent ApiVersions 3 or later on the connection, and Fetch 10 or later | The Fetch version alone: kafkajs sends 11, as librdkafka 2.0 does. kafkajs also fetches on a second connection that sends no ApiVersions at all |
| What does the digest cover? | CRC-32C of the stored records, length, count and, for the same clients as above, the create times | kafkajs stamps a retry with a new time. Hashing decoded values would open the batch. Without times, equal batches would look like renumbered ones |
| Is an offset past the end out of range? | Only after a read barrier through the sequencer | Answering at once resets a consumer that came from a node a few milliseconds ahead. Never answering hangs a consumer with a wrong offset |
| Where does group state live? | The last stable generation is in the replicated key-value store | In memory only, a failover rejects the members' commits, and they repeat rows |
| Which SCRAM server? | Ours, on the library's message and key classes | The library's compares the final nonce for equality; older librdkafka prefixes it with the client nonce again |

The rejected options were ruled out by reasoning from the protocol and the clients' code, not by running them.

## Cost of a Produce request

One event loop, 250 loopback connections, 12,500 requests/s with one 5 KB batch each, which is one
node's share of the full burst. A stand-in for the log completed the appends every 4 ms. The figures
are the event loop's CPU time per request, system calls included, on two pinned cores of a shared
machine: two runs of two 3 s samples, alternating.

| Netty allocator | Heap | CPU per request |
|---|---|---|
| Adaptive (the default) | 512 MiB | 27.2 to 30.6 µs |
| Adaptive | 2 GiB | 26.1 to 27.3 µs |
| Pooled (chosen) | 512 MiB | 26.0 to 26.7 µs |

With the small heap, a profile showed the adaptive allocator creating and zeroing a new 64 KiB buffer
for every read. About two thirds of the remaining time is the kernel: one read and one write per
request. In an earlier run a 200-byte batch cost about the same as a 5 KB one (32 against 33 µs), so
the one copy and the two CRC passes were left alone. Fewer, larger requests are what lowers the cost.

## Wrong guesses and failures

- We expected librdkafka to regroup records when it renumbers them, which would defeat the digest.
  With 2.0.2 and a steady stream of new records behind the stored batches, every event counted once.
- The first kafkajs example never left a paused node: a request timeout does not refresh its
  metadata. A short `metadataMaxAge` was not enough either, because kafkajs asks only connected nodes,
  and the paused node was its only one. No server behavior can help there. The failover test
  therefore pauses a node at kafkajs's fourth batch, not its first, and the docs state the limit.
- The first Java example set both backoffs to 20 ms and neither maximum. In one failover test it
  stayed on a paused node for 86 s, until the test ended. The election had taken 2.6 s, so the other
  nodes had refused Metadata and disconnected. The likely mechanism: the client waits for a node that
  is connecting rather than dial another, and its 20 ms reconnect always came before the next metadata
  attempt. With a silent socket and a 3 s outage, 3 of 3 producers were still stuck after 20 s. With
  `retry.backoff.max.ms=200` and `reconnect.backoff.max.ms=500`, 3 of 3 recovered in 1.8 s.
- The first memory limit stopped reading every socket, so saturating producers could delay a Fetch.
  One small request per connection is now exempt.
- A batch that falsely declared a million records made a cold node estimate a backlog of 38 s and
  refuse the next batch. At first the poison test was changed to retry; see the review below.
- The refusal test first used 1 s windows, and stopped seeing refusals when tasks became larger: light
  input is aggregated just before its window closes, too late for the key limit. At first it was changed to 4 s.

## Review of the tests that changed after a failure

A separate review compared each test with its earlier form. All three keep their exactly-once assertions.

| Test | Verdict |
|---|---|
| `KafkaFailoverIT` | As strict for the Java clients and kcat. For kafkajs it leaves out one case, a pause of the only node that the client has used. That is the client's limit, and `docs/kafka-clients.md` states it |
| `KafkaPoisonBatchIT` | Its retry of a refusal was looser, and hid a defect. The backlog now counts at most one record per byte, and the test again requires that each first attempt is accepted |
| `KafkaRefusalIT` | Its 4 s windows hid a defect too. Input is now flushed to the executors as it nears the key limit, and the test again uses 1 s windows |

Reading receipts up to a window that ends, rather than starts, after the call loses nothing: every
acknowledged event lies in that window or an earlier one.

## Open

The leader of a view's partition is not always the node that merged it, so a fetch can need one chunk
read from a peer (stage `fetch` of `spillway_stage_seconds`). Aligning the two is unmeasured.

## A batch that the client cannot split

On `MESSAGE_TOO_LARGE`, the Java client 3.9.1 splits a batch to `batch.size` and counts no attempt (`RecordAccumulator.splitAndReenqueue`).
A batch below that size returns unchanged: in `KafkaRefusalIT` the client had neither finished nor failed after 90 s.

A final error at once would stop 4.4 from splitting, and a rule by client version would fail batches that 3.9 can split.
So a connection counts the rejections of each batch. The third is final, not the second, because the first split of 4.4 also returns the same batch.
