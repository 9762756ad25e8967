# B3: a flipped bit in the Raft log rewrote history

**Found by** the independent storage tester, who inverted one bit in the middle of a stopped one-node cluster's Raft log.
The node started without a warning, published the later windows again without their events, and reused their offsets.

**Cause.** The reader took the first invalid record for a write that a crash had torn, and dropped everything behind it.

**Fix.** Each record's key now also holds the length of the file that had been synced when it was written. The file `synced-length` gets that length after each sync.
An invalid record is damage if either shows that it had been synced. Such a log counts as lost: the node logs the file and position,
keeps the file, and waits for another voter's log or a forced recovery.

**Rejected.** "Any intact record behind an invalid one is damage" would stop healthy nodes after a power loss, because unsynced sectors reach the disk in any order.
That rule is used only for files of earlier releases, which have no lengths.

**Failed attempt.** The first fix wrote the length as a marker right behind the last record. A second tester overwrote the log's last 4 KiB block, which held both, and 9 of 27 published requests vanished silently.

**Tests.** `RaftFileStoreTest` flips each byte of a log, zeroes and cuts its end, and tears 500 unsynced tails. `DamagedRaftLogTest` restarts clusters of one and three nodes.

**Cost.** One more unsynced write per Raft sync. Earlier releases cannot read the new records.

**Limit.** `synced-length` is not synced at each change, so damage to the log's end, together with a power loss, can look like a torn write. Other voters cover that, and [a sole voter syncs it](n50-damaged-log-end-after-power-loss.md).
