# H6: a lack of file descriptors stopped Raft and peer links

**Found by** the independent review tester. Idle connections used up the descriptors for a while, and the cluster or one link stayed down until a restart.

**Cause.** A voter that could not read its log took it for absent, and never read it again. When Netty cannot create a socket, it returns a placeholder channel that never closes, and the link waited for that.

**Fix.** The voter retries each tick, and meanwhile answers no comparison of logs, so that it is not counted as a lost disk. A failed connection attempt is always reported.

**Tests.** `DescriptorExhaustionTest` and `ConnectorTest`.

**Cost.** None known.
