# N74: an unrelated edit undid a file that had left the list

**Found by** the independent SQL tester. A view returned to its earlier query.

**Cause.** The statements of an unlisted file counted as removed by the edit.

**Fix.** The cluster records the definitions that each file names. Those of an unlisted file stay, unless an edited file names or named them.

**Test.** `StartupScriptsTest.unrelatedEditKeepsTheEffectOfAFileThatIsNoLongerListed`.

**Cost and limits.** A file that left the list before the upgrade to 0.4.0 has no such record, so the next edit still undoes it.
