# H11: librdkafka clients stall under overlapping faults

**Found by** the independent history tester: a group stalled for 32 s and its producers for about a minute, while HTTP clients waited about 20 s.

**Method.** The same schedule ran on 0.3.0 with librdkafka's debug log. On ten shared cores it passed, with 13 s at most. On six, a producer waited 80 s and the group 29 s.
Two earlier runs without that log, with 73 s on 0.2.0 and 80 s on 0.3.0, had shown no cause.

**Producers: exhausted capacity.** The view with eight UDF calls per event fell behind by about 0.8 s each second. From second 53 on the table refused input, as documented, because its results were over 30 s late,
and admitted some whenever a window was published. librdkafka retries a refusal silently and kept queueing at the full rate, so the age of its oldest message grew.
An HTTP producer of that test has one request pending and sends less while it is refused, which explains the difference. With 3,000 events/s instead of 22,500, the longest wait was 20 s.

**The group: a sum of waits.**

| Seconds | Wait |
|---|---|
| 4.4 | All nodes restart |
| 7.8 | librdkafka's reconnect backoff, which reaches 6 to 9 s within 2 s of refused connections. Its session of 10 s ends meanwhile, and it joins as a new member |
| 16.9 | The join waits for the old member's session of 10 s, through three changes of the coordinator. Each change loses up to a sixth of that session |

Five groups with `reconnect.backoff.max.ms=500` and five with the default shared one run. Their longest waits were 6.8 to 18.6 s and 6.8 to 23.5 s. The manual now gives that setting for librdkafka too.

**Our part.** A node without contact to the sequencer closes a connection at its Metadata request, so that the client asks another node. librdkafka reconnects at once, and each attempt doubles its backoff:
after an outage of 3.3 s, a producer stayed away for 10 s from a node that had never stopped.

**Fix.** From 2 s into an outage, `OutageHold` delays the ApiVersions response to librdkafka until the node serves again, for at most 9 s. Holding Metadata instead would keep clients on a cut-off node,
but a node that has not answered ApiVersions does not count as up. Measured with librdkafka 2.14, default backoffs, three nodes in network namespaces, and four producers:

| Wait of the producers | 0.4.0 | Hold from the start | Hold after 2 s |
|---|---|---|---|
| After all links were cut for 5 to 25 s | 1.0 to 9.3 s | 0.5 to 0.6 s | 0.8 to 1.2 s |
| When the leader is cut off | 2.4 to 3.3 s | 4.6 to 5.6 s, in one run | 2.4 to 3.3 s |

The first disconnects are what makes a client refresh its metadata until the other nodes have a new leader, hence the 2 s.

**The first 2 s.** A node now answers librdkafka with its last metadata during them, and holds its ApiVersions for 700 ms. franz-go always gets the last metadata: it asks the nodes in turn,
and release 1.20 takes a close at its first request for a missing SASL setting. That part has only a unit test. Three nodes behind iptables on a busy machine, librdkafka 2.14, four producers:

| Longest wait of the producers, in s | Disconnects | Last metadata | Also the short hold |
|---|---|---|---|
| The leader is cut off, twice | 1.3 to 2.8 | 2.4 to 2.6 | 1.7 to 3.3 |
| A follower is cut off, once or twice | 2.1 to 2.4 | 2.2 to 2.5 | 2.2 to 2.5 |
| After all links were cut for 2.5 s | 1.2 to 1.5 | 1.0 to 1.4 | |
| The same, with such outages 11 to 15 s apart | | 1.2 to 2.0, and up to 4.1 beside a build | 0.6 to 1.3, and once 2.0 |

In the last row an HTTP producer waited 0.4 to 1.2 s, which is the cluster's own recovery. A stale answer did not keep a client on a cut-off node, which was the reason for the disconnect.
**Wrong guess:** that Metadata caused the disconnects. By librdkafka's log they continued without it: a node closes the connection after each batch with an unknown outcome, and must, because nothing else makes that client refresh.
The short hold leaves three of them in 2 s instead of five.
A topic error such as `LEADER_NOT_AVAILABLE` was rejected by reasoning: it makes groups rebalance, and a Java producer block.

**Test.** `MetadataOutageTest`.

**Not ours.** The backoff from a stopped node, whose connections are refused. And after a stop of 47 s, dynamic members read nothing for over 30 s: librdkafka had dropped its member id at its session timeout,
and its new join waits for the old member's session. To the coordinator that equals a second consumer that joins while the first is slow to return.

**Wrong guesses.** That the backoff explained the producers too. Events that seemed to be missing from a recreated table were [N25](n25-effective-time-before-creation.md).
