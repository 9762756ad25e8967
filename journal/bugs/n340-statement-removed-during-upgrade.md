# N340: a statement that was removed together with an upgrade kept its effect

**Found by** the independent tester of the SQL fixes. An `ALTER TABLE ADD` was deleted from a SQL file during the upgrade from 0.2.0, and the column stayed.
A removed `CREATE OR REPLACE` or `DROP` of a definition from another file stayed in effect too.

**Cause.** Releases up to 0.2.0 recorded no statements. The check of [N72](n72-sql-file-edit-after-upgrade.md) compared only the `CREATE` of an edited file with the start of the stored text.

**Fix.** If a file may have been edited and its statements are unknown, each definition that the files create but do not set anew must have a text that their statements explain. Otherwise the start is refused, with both remedies.
Undoing the difference was rejected: it may be a change over HTTP, and removing its column or view would delete data.

**Test.** `StartupScriptsTest.statementThatIsRemovedTogetherWithAnUpgradeIsNotIgnored`, whose four cases failed before. On real nodes of 0.1.0 and 0.2.0, an appended view still applies.

**Cost.** A cluster of those releases whose definitions were changed over HTTP needs one start with unchanged files before an edit.
