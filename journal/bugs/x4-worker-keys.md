# X4: a worker's key crossed the network and outlived the worker

**Found by** the independent review of the second release, in the documents.

**Cause.** A node answered a ticket with the plain key. Keys are derived from the secret, so any node accepts them without state.

**Fix.** The answer is encrypted with a pad that is derived from the ticket's key.

**Test.** `WorkerKeyTest`.

**Cost.** Standalone workers of 0.2.0 cannot connect.

## Revocation

Release 0.3.0 left the key valid after its worker's end, and in its environment. Whoever had the ticket and the traffic could decrypt it, and the answer had no version number.

**Fix.** The parent of an executor knows when it ends. A key names its issuer, each launcher lists its running workers to all nodes, and `WorkerKeyGate` admits only those and the node's own
running resident executors. It closes the connections of a key that leaves the list. A connection waits up to 2 s for the list, because the two can arrive in either order.
A child gets its key on standard input. A ticket is exchanged under an ephemeral X25519 secret, with a version number.

**Test.** `WorkerKeyIT` on real processes, `WorkerKeyGateTest` and `WorkerKeyTest`.

**Cost.** Credential 2, launcher protocol 4, ticket exchange 1. One more thread per node in a launcher, and one small message to each node per start and exit.
After a launcher's death, its workers cannot reach nodes to which they have no connection.

**Rejected.** An expiry time with renewal depends on clocks, and lets the holder of a copy renew it forever. Binding a key to an address fails behind NAT.

**Limits.** Whoever can read a running worker's memory can act as that worker. If its launcher has died too, a connection that was opened with the copy stays open.
A key names a launcher process and a worker id, so it would be valid again if a launcher outlived its cluster and a new cluster with the same secret requested that id.
