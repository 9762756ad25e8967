# The internal transport

Nodes, launchers and workers need authenticated, framed messages. Three things were measured: how soon
traffic resumes after a partition, what the handshake adds to a worker's start, and CPU per byte. All
figures are from a shared 32-core AMD EPYC virtual machine that was busy with other work (load average
20 to 40), so the times are pessimistic.

## Recovery after a partition

TCP doubles its retransmission delay while packets are lost, so a connection stays silent after the
network has healed. Two processes in two network namespaces exchanged a message and its echo every
20 ms, and a wrong ARP entry on both sides dropped all packets silently. One run each.

| Partition, ms | 300 | 700 | 1,100 | 1,500 | 2,000 | 3,500 | 7,000 | 14,000 |
|---|---|---|---|---|---|---|---|---|
| First echo after healing, plain TCP, ms | 324 | 773 | 347 | 1,644 | 1,174 | 3,067 | 6,101 | 12,416 |
| With `TCP_USER_TIMEOUT` 1.2 s and new connections, ms | 353 | 760 | 76 | 569 | 396 | 122 | 215 | 562 |

Chosen: the timeout, with a 500 ms connect timeout (below the first SYN retransmission at 1 s) and 100 ms
between attempts. Messages on an abandoned connection are lost, which the protocols already allow. A
receiver that reads nothing for 1.2 s while its socket is full is treated the same way. Worker connections
are streams without gaps, so they use keep-alive probes instead.

## The handshake's share of a worker's start

Time for one nonce and one HMAC in a new JVM with an AOT cache trained on the same code, seven runs:

| Option | ms |
|---|---|
| `SecureRandom` and `javax.crypto.Mac` | 66 to 116, median 85 |
| `/dev/urandom`, and HMAC built on `MessageDigest` | 17 to 24, median 19 |
| `/dev/urandom` alone: the floor for a SHA-256 of our own | 0.2 |

The wrong guess was that the AOT cache would hide the provider framework. It stores loaded classes but
does not run their initializers, which parse the security properties and the crypto policy. Chosen: the
middle option. HMAC is ten lines and is tested against the JDK's; a hash function of our own would save
19 ms more, and did not seem worth owning a primitive.

## Threads and copies

A channel's sockets are served by the event loop that consumes its messages. An incoming connection
moves there during the handshake. A message is copied once in each direction between the heap and a
socket buffer, and all messages queued during one turn of the loop share a write. Raft's channel writes at
once instead, because its thread blocks on fsync right after sending. These choices were not measured one
by one. Together, 200 KB messages over loopback cost 0.6 to 0.9 CPU-seconds per GB for both sides, and 1.7
to 2.1 with the JDK's TLS; the first 2 GB, before compilation, cost 1.6 and 5.6.

A first version let nodes connect to launchers. Reversing that removed a listener, its private key and
the nodes' list of worker hosts.

## The cost of TLS

| Internal connection | CPU-seconds per GB, sender and receiver together |
|---|---|
| Plain | 0.6 to 0.9 |
| TLS 1.3 | 1.7 to 2.1 |

These are three 2 GB rounds of 200 KB messages after a warm-up round, over loopback, on three cores of a
shared AMD EPYC virtual machine. TLS also lengthens each worker's start, because it loads the JDK's TLS
classes.

| Producers | Node CPU per event without TLS, µs | With TLS, µs | Difference, µs |
|---|---|---|---|
| Kafka, zstd batches | 5.5, 4.3, 3.5 | 6.1, 4.4, 4.7 | 0.6, 0.1, 1.2 |
| HTTP | 6.0, 6.1, 5.9 | 6.4, 6.9, 6.9 | 0.4, 0.8, 1.1 |

These are three alternating runs of `spillway load --base-rate 100000 --warm-up 0 --lead 12 --bursts 0
--producers 8`, after two warm-up runs, against one node on four cores of the same busy machine, with
`tls.internal = false`. They count the whole node process, including the merge and the subscribers'
fetches, but not its executors. The Kafka figures fall from run to run, so read only the differences.
