# A lost result blocked the drain of its replicas

**Found by** reading the code. A node leaves only when no chunk lists it. After all copies of a chunk were lost, the list stayed, even for a node that had been replaced with an empty disk.
Its drain waited until retention deleted the chunk.

**Fix.** A draining node that has no copy of an unavailable chunk commits `AbandonReplicas`. The last replica is replaced by a permanent member, so the loss stays reported and searched for.
A node that is down still blocks its drain: `autoscale` drains dead nodes by itself, and their disks may hold the last copy. Starting the node with an empty directory gives that copy up.

**A wrong first version** abandoned any chunk that had been unavailable for 30 s. Its own test lost data: a read error passed after 20 s, but the segment's next scan was due only at 31 s.
The node now abandons a chunk only if no file has it, and no file is unreadable. That needs no timeout.

**Tests.** In `ChunkRepairTest`: `nodesWithoutACopyOfALostChunkCanBeDrained`, `drainKeepsAChunkWhoseReadErrorPasses` and `drainOfAFailedNodeWaitsForItsLastCopy`. They lose input chunks, which take the same path as results.
