# A keyed table on a disk of the documented size refused all changes

**Found by** an independent test of the limits, which rewrote a table of 500 MiB. Its peak disk use was six times that.

**Cause.** A compaction sorted all its inputs again in temporary files, although they were sorted. Replaced rows could double the table first, and further changes took the space that the output needed.

**Fix.** `RowCompactionTask` merges the segments as streams. `StateDiskLimits` refuses changes while a running compaction can need all the free space, which ends with it.
From feature level 2, a compaction takes at most 48 new segments, which bounds its open chunks, and takes all segments once the later ones reach half of the first. The same run now peaks at 3.0 times the table, without using all the space.

**Tests.** `SmallDiskIT.keyedTableIsRewrittenOnADiskOfThreeTimesItsSize`, `RowChunkMergerTest`, `TableLogTest`.

**Cost.** The whole table is rewritten after changes of half its size, instead of all of it. A compaction whose open chunks exceed a third of the memory limit, as with rows of megabytes, still goes through temporary files.
