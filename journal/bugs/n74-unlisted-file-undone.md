# N74: an unrelated edit undid a file that had left the list

**Found by** the independent SQL tester. A view returned to its earlier query.

**Cause.** The statements of an unlisted file counted as removed by the edit.

**Fix.** The cluster records the definitions that each file names. Those of an unlisted file stay, unless an edited file names or named them.

**Test.** `StartupScriptsTest.unrelatedEditKeepsTheEffectOfAFileThatIsNoLongerListed`.

**A file that left the list before release 0.4.0** has no such record, so the next change still undid it. If files were only added, every missing statement is now attributed to it.
If a file was edited too, the statement may have been in either, so the start and `--check` refuse until the edited file defines that name. Test: `StartupScriptsTest.fileThatLeftTheListUnderRelease3IsNotUndone`.
