# M4: a few hundred statements exhausted the heap

**Found by** the independent limits tester and the design reviewer. A node with 768 MiB ended after 300 `CREATE TABLE` requests, and again at each start. Its Raft file had 550 MB.

**Cause.** Each entry held the whole catalog, and MicroRaft bounds its log by entries.

**Fix.** An entry holds only the changed definitions. `EntryByteBudget` follows any large entry with small or empty ones, so the mean stays at 32 KiB and MicroRaft's counts bound the bytes.
`CatalogBudget` refuses a catalog that would need over a third of the heap. `StoredEntryLoader` shrinks the entries of an old log while it reads them:
the file of 550 MB became 4 MiB, and its node was ready after 32 s with the same heap.

**Test.** `SnapshotTest.largeCommandsDoNotAccumulateInTheLog`, `StoredEntryLoaderTest` and `CatalogBudgetTest`.

**Cost.** Past the first MiB, each MiB of commands costs 32 more entries, and the next large command waits for them.

**Rejected.** Snapshots by size: MicroRaft keeps a tenth of its interval before each snapshot, and fails if two are closer than that.
