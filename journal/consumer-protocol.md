# The consumer protocol (KIP-848)

With `group.protocol=consumer`, librdkafka waited for an API that nodes did not serve, without an error. It will be the clients' default.

| Question | Choice | Why not the other |
|---|---|---|
| Kafka's `kafka-group-coordinator`, or our own | Our own, on the store of the classic protocol | That module replays records of `__consumer_offsets` against a broker's metadata image |
| When a member's epoch rises | Only at a join and after a revocation | Kafka raises it at each change of the group, and a commit that overlaps fails with `STALE_MEMBER_EPOCH`. We also accept an older epoch for partitions that were kept |
| What a response holds | Always the whole assignment | Both clients compare it with their own, by their source. The Java client drops one that arrives in the wrong state, and a lost one would need recovery |
| When it is sent | After its grants are stored | A later coordinator could grant a partition twice |
| Members of both protocols | The classic ones keep all partitions until the last has left | Kafka translates between the protocols. That is far more code for the minutes of one rolling restart |
| ConsumerGroupDescribe | Not served | Admin clients fall back to DescribeGroups |
| Heartbeats | 500 ms | A move takes two intervals, which is 10 s with Kafka's default |

**Found by the random test** in `AssignedGroupTest`: after two lost responses that each raised the epoch, a live member was fenced. The accepted range now starts at the last epoch that the member has sent.

**The export of a view** stalled for a related reason: `MirrorSourceConnector` writes offset syncs to its source, and its producer waited a minute for each one's topic.
Metadata now answers that name with `INVALID_TOPIC_EXCEPTION`, which fails the send at once. A connector of our own was not needed, because Connect's transactions already prevent repeats.

## A partition that nobody read

One run with outages left a partition unread for 77 s, and its logs are lost. Two causes fit.

- **A revocation that the client never saw.** By its source, librdkafka takes an assignment only after a Metadata response, and reports its partitions only when they change. If a grant was revoked before that, the member reported nothing,
  and the partition waited for the next error or for the rebalance timeout of 300 s. A grant is now revoked only after the member has reported it. `AssignedGroupTest` has the case; it was not provoked with a real client.
  Reading a missing report as "unchanged" would also have ended the wait, but a client that is just starting the partition would then share it with the next owner.
- **A consumer that closes during an outage** cannot leave, and keeps its partitions for its session, as with Kafka. Twelve groups through 14 series of kills and pauses showed that five times, with 42 to 47 s. Otherwise all partitions were read within 3.5 s.
