# An interrupted `restore --nodes` cannot be repeated

**Found by** an independent test of the operator's tools. The same command then failed with `holds nodes`, although the manual says to repeat it.

**Cause.** Only the directory of a single node recorded that its restore was unfinished.

**Fix.** The root has a marker file until node 0, which comes last, is complete. With that marker and no complete node 0, the command begins again.

**Test.** `UpgradeIT.restoresCopiedDirectoriesOnAnotherNumberOfNodes` restores into the remains of an interrupted restore.
