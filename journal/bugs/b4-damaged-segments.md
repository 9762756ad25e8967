# B4: one damaged header lost a segment

**Found by** the independent storage tester. One inverted bit in a record header made every later window of the segment unreadable. A segment whose reads failed kept
its node from starting, with an error that named no file. Nothing looked for damage in data that nobody read.

**Cause.** The scan at a start followed the chain of headers and ended at the first invalid one, and any `IOException` ended the start.

**Fix.** `RecordScan` searches for the next intact header. A segment that cannot be read completely is logged by name, kept, and scanned again with backoff,
while repair fetches its chunks. `SegmentCleaner` verifies all results repeatedly, at 4 MiB a second.

The search also passes over events, which can contain bytes that look like a header. So only a file's first header can report another format version, and ids of the wrong kind are ignored.

A segment is now opened for each read, and only the one being written stays open. Before, every 8 MiB of results held a file descriptor, which was part of H6.

**Tests.** In `ResultSegmentTest`: `aDamagedHeaderLosesOnlyItsOwnChunk`, `aSegmentThatIsUnreadableAtTheStartIsKeptAndReadLater`, `damageIsFoundWithoutARestartOrAReader` and `onlyTheCurrentSegmentStaysOpen`.

**Cost.** Up to 4 MiB/s of reads per node, and an `open` per read from disk. The scan reads through the page cache, so it sees damage on the device only after eviction.
