# M6: the index of results exhausted the heap

**Found by** the independent limits tester and the code reviewer, both models. 100 views with 100 ms windows ended a node with a 768 MiB heap in 4 minutes, and again at each restart. So did 990 such views without any input.

**Causes.** The archiver started at most ten archives a second. It waited until a view had 1,024 items that were 30 s old, so many views kept a large index even when it kept up. Admission ignored the index.

**Fix.** Each `ResultHistory` estimates its heap. Up to 64 archives run at once, the largest history first. Past a sixteenth of the heap, `ArchivePlanner` archives the larger histories after 1 s, however few items they have.
Input is refused while unarchived windows take an eighth of the heap, or archives a quarter.

Early archiving alone would only move the growth: each archive stays in the index, and counts as 256 KiB toward retention, which would also delete results early. So `ExtendArchive` replaces a small last archive with a longer one,
in which a view's consecutive empty windows are one entry.

**Rejected.** Merging empty windows in the state itself would change entries that readers already hold.

**Test.** `ArchivePlannerTest`.

**Cost.** With a large index, a subscriber that lags by over a second reads archives, and an extension rewrites up to 256 KiB. An extended archive expires as a whole, up to a sixteenth of the retention time late.

**Limit.** Receipts of empty windows need no input, so no refusal stops them. Their archives are bounded only by retention.
