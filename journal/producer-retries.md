# Retries that are not the same batch

## Problem

The sequencer compared a retry by its first sequence and one digest. Tests from outside found where that is not enough:

- sarama 1.46 regroups its records after a lost response. A batch that overlapped stored sequences got `DUPLICATE_SEQUENCE_NUMBER`,
  which is success, and 820 of 2,000 acknowledged events were never counted.
- The same client gives a retry new create times, and got `INVALID_RECORD` for counted events.
- An expired Java producer retried `UNKNOWN_PRODUCER_ID` for ever, and librdkafka died when its table was created again.
- A Java producer packed more than 64 MiB into one zstd batch, which was acknowledged and dead-lettered.

## What clients do

Read in `TransactionManager` and `ProducerAppendInfo` of Kafka, `rdkafka_request.c`, sarama's `async_producer.go` and franz-go's `sink.go`.
The Go clients were not run: the tests imitate sarama with raw requests and a simulated producer.

| Code | Java | librdkafka | franz-go | sarama |
|---|---|---|---|---|
| `DUPLICATE_SEQUENCE_NUMBER` | Success | Success | Success | Success |
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, oldest batch | Bumps, resends | Fatal | Reports data loss, bumps, resends | Fails the batch, bumps |
| `UNKNOWN_PRODUCER_ID` | Bumps; without `logStartOffset` it only retries | Bumps; fatal if the batch was ever retried | As above | Fails the batch, bumps |

## Overlap

| Option | Outcome |
|---|---|
| Answer `OUT_OF_ORDER_SEQUENCE_NUMBER`, as Kafka does | No false success, but stored records are reported as failed, and an application that resends them is counted twice. Kept for clients whose sequences cannot be trusted |
| Commit a range of the batch | No decompression, but every consumer of input would need a first-record index, for a rare case |
| A digest per record | It would verify any regrouping, at several bytes per event through Raft |
| **The node cuts off the stored records and appends the rest** | Chosen. One more commit for such a batch. Its records have two arrival times, so the answer carries none |

Cutting trusts that a sequence names one record. kafkajs rewinds its sequences after an error, and after a bump sarama labels old sequences
with the new epoch. So it needs ApiVersions 3, which kafkajs does not send, and epoch 0.

Cutting was later removed: see the next section.

## No success without a comparison

franz-go up to 1.22.1 reuses the sequences of a stored batch that it has failed. It was on our list of clients that never do, so its next 50 events got
`DUPLICATE_SEQUENCE_NUMBER` and were dropped. That was the third loss from trusting a sequence, after sarama and @platformatic/kafka. Reading a client's source had been the wrong
kind of evidence: it holds for one version. Now success needs a stored batch with the same epoch, sequence and values, and a name only saves the decompression.

| Code | Java | librdkafka | franz-go 1.22.1 and 1.22.5 | sarama 1.62 | kafkajs 2.2.4 |
|---|---|---|---|---|---|
| `NOT_ENOUGH_REPLICAS`, `REQUEST_TIMED_OUT` | Retries | Retries | Retries | Retries | Rewinds, retries |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Bumps and resends its oldest batch; resends any other unchanged, without end | Fatal, except behind a gap | Bumps, resends | Fails the batch | Fails, rewinds |
| `UNKNOWN_SERVER_ERROR`, `POLICY_VIOLATION`, `INVALID_RECORD` | Fails the batch, bumps | Fails the batch, bumps | Fails the partition's buffer; 1.22.1 keeps its sequence | Fails the batch | Fails, rewinds |

kafka-go has no idempotence. The table decided three details:

- Other values under a remembered sequence got `INVALID_RECORD`. franz-go 1.22.1 would then fail every later batch of that size, so they get `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which it bumps.
- franz-go can have a second batch stored behind the rejected one, and resends both under the new epoch. So every batch of a later epoch is compared with earlier epochs, not only the first.
- The Java client would resend a forgotten batch for ever. Its third attempt gets a final error.

A renumbered batch that equals a stored one was acknowledged, which lost a new batch with the same bytes. It now gets `UNKNOWN_SERVER_ERROR`, and the state does not change, so that its retry gets the same.
The cost is that stored batches are reported as failed after an epoch bump, where Kafka stores them twice. A producer whose batches are all equal, create times included, gets that error after every bump.

## kafkajs's messages without a key

kafkajs partitions them in turn at each attempt, so a retry looks like a second send. [The first fix](bugs/w11-kafkajs-send-across-partitions.md) guessed from delays whether a request could be a retry, and left four ways to count twice.

| Option | Outcome |
|---|---|
| Refuse every record without a key from a client without ApiVersions 3 | Breaks aiokafka and old sarama, whose retries are safe, and messages that name a partition, which the manual allowed |
| Keep a digest of each request in the sequencer | Exact, but equal heartbeats take one retry per partition, which was measured at 5.4 s |
| **Store such a request only when two attempts in a row have the same layout** | Chosen. A message that moves is never stored, and fails at its third attempt. It needs no barrier, clock or replicated state |

The check applied to clients without a software name whose batches have leader epoch 0. We wrote that another such client "pays one retry", without running one.
kafka-python sends other partitions' batches between two attempts, so [half of its records got the final error](bugs/kafka-python-unkeyed-rejected.md).

| Option | Outcome |
|---|---|
| Exempt Produce 8 | Right for kafka-python 2.3, but sarama 1.22 has the same fingerprint and Produce 3. Kept only to save the retry |
| Accept a batch that returns with the same bytes | A kafkajs message with its own timestamp does so after a full rotation |
| Fail after equal values in three partitions, or after some seconds | That also describes a producer of equal heartbeats, or one with a long backoff |
| **Remember the refused attempts, and fail only records that left their partitions and came back** | Chosen. A fingerprint now selects only who is asked to retry |

A request is accepted if it repeats the previous one, if all its batches return with the same bytes, or at its fifth attempt in the same partitions.
It fails if it returns with other bytes after its values were in other partitions, or with the same bytes after its values were in every partition with the same create time.

The final error now takes a full rotation instead of three attempts. One ambiguity is left: a client without Produce 8 that sends equal values with equal create times to every partition, in separate requests, is kafkajs in every byte.

## Create times

One digest cannot serve both comparisons. Under the same sequence, times must not count. Under a new epoch they must, or a new event with
an equal value is dropped. A descriptor now has both, which adds 4 bytes. Time deltas lie inside the compressed records, so a node decompresses
the batches of clients that are not known to resend the same bytes. That cost is not measured.

## Lost state

Setting `logStartOffset` would have fixed only the Java client. Accepting any first sequence at once, as Kafka does, loses the order when a
second batch overtakes the first. Keeping state under the table's name would fix only `DROP`. Instead, a producer that may have had state resumes at
the lowest sequence that reaches the sequencer three times, because clients retry their oldest batch first. `UNKNOWN_PRODUCER_ID` is no longer sent.

## Limits per table

A shared pool with a small guarantee per table would let a flood refuse a neighbor that is busy itself. Each table therefore has the whole limit for
states younger than 10 minutes, and only idle states compete. Memory now grows with the number of flooded tables; in return, a history
allocates slots only for the batches that it has.

## Stalled consumers

One node on 3 cores of a busy machine, 6,000 connections that send 20 fetches each and never read, and one healthy consumer. One run each.

| | Kernel send queues, highest sample | Peak growth of the node's RSS | The healthy consumer's slowest fetch |
|---|---|---|---|
| Before | 6,828 MiB, still growing | 150 MiB | 1,103 ms |
| `TCP_NOTSENT_LOWAT` of 32 KiB; reset after 1 s without progress under pressure | 82 MiB | 760 MiB | 90 ms |
| Also after 250 ms at the limit, checked every 100 ms | 34 MiB | 290 MiB | 34 ms |

A fixed `SO_SNDBUF` was not tried: it would also cap the throughput of a distant consumer.
