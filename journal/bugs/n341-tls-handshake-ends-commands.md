# N341: over TLS, commands exited at a node's failure

**Found by** the independent client tester. With one of three nodes stopped behind a TCP forwarder, `produce` exited after 100 of 300 events, and blamed `--ca-file`.

**Cause.** `ApiClient` took each `SSLHandshakeException` for a bad certificate. The JDK throws it for a connection that ends during the handshake too.

**Fix.** Only a failure with a `CertificateException` among its causes ends the command. Any other is a request without a response, as without TLS.
It is not taken for an unsent request, because TLS can exchange handshake messages after the request too.

**Test.** `ApiClientTest`, which failed before. The tester's script counts 300 of 300 events, and an untrusted certificate still ends a command at once.
