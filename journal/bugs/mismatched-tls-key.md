# A TLS key of another certificate was accepted

**Found by** the independent operations tester. After a rotation that replaced only the certificate, `node --check` passed and the node ran, but every TLS request failed.

**Cause.** Both files were parsed, and the JDK does not compare them.

**Fix.** The key is checked against the certificate's public key when the configuration is read.

**Test.** `NettyTransportTest.refusesTheKeyOfAnotherCertificate`.

**Cost.** None.
