# X3: every local user could read stored events

**Found by** the independent review of the second release. Directories had mode 755 and files 644.

**Cause.** They were created with the default umask.

**Fix.** The directories of Raft, chunks, jars and logs get mode 700. The data directory itself is left alone, because it can be a mount point that the node does not own.

**Test.** `PrivateDirectoriesTest`.

**Cost.** A backup must run as the node's user or as root.

**Follow-up.** The independent tester of this fix found that a jar cache of an earlier release kept mode 755, because only a new jar restricted it. Each start now does (`JarCacheTest.restrictsAnExistingDirectoryToItsOwner`).

**The catalog's copy.** The independent limits tester saw that `catalog`, which lies beside the private directories, still had mode 644. It is now created with 600, and every start writes it again. `LiveDdlIT.checkCatalogCopyMode` tests that.
