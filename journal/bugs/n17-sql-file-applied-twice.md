# N17: a crash applied a SQL file twice

**Found by** the independent operations tester. A `DROP VIEW` ran again at the restart, and deleted the view that had been created since.

**Cause.** The catalog change and the file's marker were two commands.

**Fix.** `UpdateCatalog` writes the markers in the same step.

**Test.** `AdministrativeCommandTest.catalogUpdateWritesItsValuesOnlyIfItIsAccepted` and `StartupScriptsTest`.

**Cost.** None.
