# Spare segments kept a table refused after its window was published

**Found by** `FullDiskIT.stateThatFitsNeitherMemoryNorDiskIsRefused`. After the disks were freed, a window of 50 MB was published. The next window had one row, and waited for disk space until the timeout.

**Cause**, inferred from the status and the code, and reproduced in `ResultSegmentTest`. Such a window writes about 34 MB of panes to each disk of 128 MiB. A log keeps up to 24 empty segments for reuse, and deleted them only below one reserve (64 MiB).
Large results and temporary files wait below one and a half reserves (96 MiB). The disks stayed between the two. With default settings, two logs can keep 384 MiB, and that range is 256 MiB wide.

**Fix.** Empty segments are deleted below two reserves. One and a half would not suffice: a temporary file also waits if only its next block crosses that limit.
Reporting spare segments as free space would not help temporary files, which cannot use them.

**The test was also wrong.** It accepted about 50 MB of state, and its freed disks had 32 MiB above one and a half reserves, where the documented need is three times the state.
It passed only if the panes happened to fit: with the fix, it passed three runs on a busy machine and failed two on a quieter one, with over 32 MiB of result segments on the disks. Its disks are now larger, and are filled to the same free space as before. `ResultSegmentTest` covers the spare segments.

**Wrong guess.** The test's keys compress well, so its results seemed too small to use a quota. But panes are stored uncompressed.
