# N100: a delayed heartbeat removed a voter

**Found by** a sweep of 60,000 simulator seeds from 510000000. In seeds such as 510003389 and 510022820, a cluster of five never resumed after two lost disks.

**Cause.** The leader took the last heartbeat to arrive for the newest. An old one made a running voter look restarted, or a failed one look running.
Either way the leader removed a voter that the majority needed.

**Fix.** A heartbeat counts for a removal only if its feed receipt proves that it was sent in this term: after the latest id started, to show that an id is stale,
and after the removal became due, to show that another voter runs. The first version lacked the second rule.

**Tests.** `DelayedHeartbeatTest`. On real processes, five nodes under load twice lost two disks after a pause of a third, with exact results.
That run reordered no heartbeats, which needs a change of the connection or the relay at the right moment. So only the simulator shows the bug.

**Cost.** A removal waits for one more round of the feed. A restarted node that receives no feed keeps its stale id.
