# N346: an edited IF NOT EXISTS was ignored after a change over HTTP

**Found by** the independent operations tester. After an `ALTER TABLE` over HTTP, a column's scale was edited in the file. The node started, and the sum of 1.25 stayed 1.

**Cause.** Since [D3](d3-edited-sql-file-undoes-later-file.md), `IF NOT EXISTS` replaces only what the files made. Otherwise it kept the definition, silently.

**Fix.** The node compiles the edited statements alone, and refuses to start unless the cluster has what they define. So a file can still be edited to match an `ALTER TABLE`.
Replacing the definition was rejected, because it would undo the request, which was the regression of D3.

**Test.** `SqlFilesTest.editedIfNotExistsOfATableThatAScriptHasAlteredIsNotIgnored`, which failed before. `editedIfNotExistsKeepsADefinitionThatAScriptHasReplaced` now expects the refusal too, and still the same catalog.

**Cost and limits.** Any edit of such a statement, also of its spaces, needs `OR REPLACE` while it differs from the cluster. A column that the edit deletes stays, like one that a request added.

**After the fix.** Its tester found the same silence without any request, in a file that had once left the list: the cluster had deleted its statements' keys, and so saw no edit.
The keys of a definition that no file names are now retained while it exists. They count again only for an `IF NOT EXISTS`. Test: `StartupScriptsTest.editedIfNotExistsAppliesInAFileThatHasLeftTheList`.

That change caused a regression, which the next tester found: an `IF NOT EXISTS` in a new file replaced the table of an unlisted one. The cluster now records the names of unlisted files, and only such a file uses retained keys.
Test: `StartupScriptsTest.ifNotExistsInANewFileKeepsTheTableOfAnUnlistedFile`.

**Still open.** Releases 0.3.0 to 0.5.0 kept no name or statement of an unlisted file. Its edited return cannot be told from a new file, whose `IF NOT EXISTS` must keep the definition.
`StartupScriptsTest.editedIfNotExistsAppliesInAFileThatLeftTheListUnderRelease5` shows it.
