# N73: an edited `CREATE FUNCTION IF NOT EXISTS` was ignored

**Found by** the independent SQL tester. The view kept calling the old method.

**Cause.** The files never owned a function.

**Fix.** They own one while it has the method that they gave it.

**Test.** `SqlFilesTest.editedIfNotExistsReplacesAFunctionThatTheFilesCreated`.

**Cost and limits.** None.
