# B3: a flipped bit in the Raft log rewrote history

**Found by** the independent storage tester, who inverted one bit in the middle of a stopped one-node cluster's Raft log.
The node started without a warning, published the later windows again without their events, and reused their offsets.

**Cause.** The reader took the first invalid record for a write that a crash had torn, and dropped everything behind it.

**Fix.** Each record's key now also holds the length of the file that had been synced when it was written. A marker with that length follows each sync, until the next
record overwrites it. An invalid record is damage if a later record shows that it had been synced, or if the file is shorter than its preallocation at the last known sync. Such a log counts as lost: the node logs the file and position,
keeps the file, and waits for another voter's log or a forced recovery.

**Rejected.** "Any intact record behind an invalid one is damage" would stop healthy nodes after a power loss, because unsynced sectors reach the disk in any order.
That rule is used only for files of earlier releases, which have no lengths.

**Tests.** `RaftFileStoreTest` flips each byte of a log, and tears 500 unsynced tails. `DamagedRaftLogTest` restarts clusters of one and three nodes.

**Cost.** One more unsynced write of 21 bytes per Raft sync. Earlier releases cannot read the new records.

**Limit.** The marker is not synced, so damage to the last synced batch, together with a power loss, still looks like a torn write.
So does a tail that is zeroed with its marker, or a cut just where the file had grown. Other voters cover these cases; a one-node cluster cannot.
