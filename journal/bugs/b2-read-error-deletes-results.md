# B2: a read error deleted intact results

**Found by** the independent storage tester, who made reads of chunk files fail with `EIO` for 2 s on every node while consumers read old windows.
The windows stayed unreadable, also after a restart.

**Cause.** `SegmentLog` took any `IOException` for damage and released the copy, so that repair would replace it. A segment without live copies
is deleted or overwritten. When all replicas failed together, nothing was left to repair from.

**Fix.** A copy is released only when its chunk is garbage, or when another copy on the same disk has been read or synced. A copy that fails a read stays indexed.
It stops counting as stored, so repair fetches the chunk, and each read tries it again. The rule needs no distinction between damage and an error.

The index is now keyed by chunk id and checksum. The caches and the fetcher also compare the descriptor's checksum. Before, a node confirmed and served
any record with the right id, which was the storage half of A5 and A8.

**Tests.** `ResultSegmentTest.aReadErrorDeletesNoChunk` and `aRecordWithTheSameIdAndAnotherChecksumIsNoCopy`.

**Cost.** A damaged copy that cannot be replaced keeps its 8 MiB segment until the chunk expires.
