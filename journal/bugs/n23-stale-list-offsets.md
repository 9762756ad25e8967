# N23: a former leader answered ListOffsets from its old state

**Found by** the independent history tester. After the leader was cut off from the other nodes, `offsets_for_times` returned -1 for a window that the client had already read from the new leader.
librdkafka reads -1 as the end, so the consumer skipped four or five windows.

**Cause.** A node serves for 14 election timeouts after its last commit. Fetch confirms a missing offset with a barrier; ListOffsets did not.

**Fix.** Each ListOffsets request waits for a barrier, and gets `NOT_LEADER_OR_FOLLOWER` if that fails. The end offset was stale in the same way.
By reading, HTTP has no twin: a stale node starts a stream earlier, or ends a page earlier, and skips nothing.

**Test.** `FetchTest.offsetLookupsIncludeRowsThatThisNodeHasNotAppliedYet`.

**Cost.** One commit per request, which concurrent requests share.

**Checked later.** The barrier does not make lookups fail. With 20 librdkafka clients and four changes of the leader, 1 of 17,000 lookups got `NOT_LEADER_OR_FOLLOWER`, and 18 of 27,000 with release 0.3.0, which has no barrier.
With both, some hundred got librdkafka's local `_UNKNOWN_PARTITION` after the leader had exited.
