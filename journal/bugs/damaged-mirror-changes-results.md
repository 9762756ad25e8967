# One flipped bit in a mirror file changed final results

Found by an independent test of the core: 20 of 60 orders of the category `lighting` were published as `nighting`. Mirrors were the only files without checksums.

A checksum of the row alone would miss a damaged slot, key or second, each of which gives a wrong NULL or an old row, and a damaged header, which claims a version that the shard lacks. So a lookup verifies everything that it reads.
Slots and header fields are changed by one store beside running readers, so each carries 16 bits of checksum in its own word, and a slot keeps 16 bits of the hash instead of 32. An entry has one checksum for its header, so that skipping later versions reads no row, and one for its row.

The executor returns the task, and deletes one of the mirror's files. The keeper already loaded its mirrors again when a file was missing. Not detected: a disk that returns an earlier, intact version of a page.

Tests: `MirrorFilesTest` flips each bit of a shard, and zeroes and truncates it; `BurstFunctionIT`. An entry is 8 bytes longer.
