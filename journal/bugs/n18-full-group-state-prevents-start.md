# N18: full consumer group state prevented a start

**Found by** the independent operations tester. A node with an edited SQL file exited with `the key-value store is full`.

**Cause.** The markers of SQL files and settings shared the groups' limit.

**Fix.** They are written without it. A store above its limit still accepts writes that do not enlarge it.

**Test.** `AdministrativeCommandTest.fullStoreTakesSystemValuesAndDeletions`.

**Cost.** The store can exceed 16 MiB by the markers.
