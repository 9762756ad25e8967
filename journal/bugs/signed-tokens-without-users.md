# With signed tokens but no users, a proxy passed on every right

**Found by** a review of the stated limits. One token could also take all connections of a node.

**Cause.** A node on loopback trusted requests without a token, and a proxy's requests come from loopback. No limit counted connections by client.

**Fix.** A node with a key for signed tokens and no user does not start, unless `security.allow-anonymous` is set. `FairQuota` gives the tokens with equal `keys` and `sub` another connection, stream or read only while they have fewer than are free.
A limit per token would be useless, because a customer can fetch any number, and a fixed share would either waste an idle node or be too high for a busy one.

**Test.** `NodeConfigTest.signedTokensNeedAUserUnlessAnonymousClientsAreAllowed`, `SignedTokenTest.tokensOfOneCustomerLeaveConnectionsForOthers`.

**Cost.** Visitors whose tokens have equal claims share half of a node, until the application adds `sub`.
