# A9: `node --check` rejected a valid upgrade

**Found by** the independent operator tester. At the documented upgrade from 0.1.0, `--check` refused a SQL file whose view reads a table that was created over HTTP.
Both releases also called themselves 0.1.0, and unpacked into one directory.

**Cause.** The check plans against a copy of the catalog, which 0.1.0 did not write, and took a missing copy for an empty catalog.

**Fix.** Without a copy it replays the node's Raft log. A node of 0.1.0 without a vote has neither, and says that it has not checked the files. This release is 0.3.0.

**Test.** `UpgradeIT.checkPlansSqlFilesAgainstTheCatalogOfTheFirstRelease`.

**Cost.** None.
