# X4: a worker's key crossed the network and outlived the worker

**Found by** the independent review of the second release, in the documents.

**Cause.** A node answered a ticket with the plain key. Keys are derived from the secret, so any node accepts them without state.

**Fix.** The answer is encrypted with a pad that is derived from the ticket's key.

**Test.** `WorkerKeyTest`.

**Cost.** Standalone workers of 0.2.0 cannot connect.

**Still open** (`WorkerKeyIT`), and not attempted: a key that is read on the worker's host stays valid. A worker also serves nodes that did not request it, and outlives its launcher, so no process knows that it has ended.
A fix needs an expiry time in the key's subject, and a renewal over the open connection.
