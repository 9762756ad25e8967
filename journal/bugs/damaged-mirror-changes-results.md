# One flipped bit in a mirror file changed final results

Found by an independent test of the core: 20 of 60 orders of the category `lighting` were published as `nighting`. Mirrors were the only files without checksums.

A checksum of the row alone would miss a damaged slot, key or second, each of which gives a wrong NULL or an old row, and a damaged header, which claims a version that the shard lacks. So a lookup verifies everything that it reads.
Slots and header fields are changed by one store beside running readers, so each carries 16 bits of checksum in its own word, and a slot keeps 16 bits of the hash instead of 32. An entry has one checksum for its header, so that skipping later versions reads no row, and one for its row.

The executor returns the task, and deletes one of the mirror's files. The keeper already loaded its mirrors again when a file was missing. Not detected: a disk that returns an earlier, intact version of a page.

Tests: `MirrorFilesTest` flips each bit of a shard, and zeroes and truncates it; `BurstFunctionIT`.

| Cost, in three alternating runs each | Before | After |
|---|---|---|
| A lookup in 2 million rows with uniform keys, ns of CPU time on a busy machine | 242 / 237 / 232 | 288 / 298 / 269 |
| Loading one of those rows, ns | 552 / 559 / 558 | 867 / 897 / 738 |
| `category_stats` with [this command](../confirmed-failures.md#cost), on an idle machine: resident executors' CPU-seconds per million events | 1.39 / 1.49 / 1.49 | 1.39 / 1.49 / 1.42 |
| Its worst window of the burst, ms | 38 / 88 / 150 | 135 / 124 / 112 |
| Its worst window while the table is first loaded, ms | 93 / 433 / 1,747 | 3,198 / 2,356 / 1,933 |

An entry is 8 bytes longer, and a shard that grows hashes its keys again. The figures precede a change that took 4 to 9% off the load. The last row is worse in all three pairs, by more than the slower load explains; its cause was not isolated.
