# The simulator, and what it found

## Design

One event queue, one seeded generator, and the production classes behind their `Clock`, `Scheduler`,
`PeerNetwork`, `Connection` and `Disk` interfaces. A seed simulates about 9 s and takes about 70 ms of one
core. Its profile is flat (no method above 5%), so we did not tune it.

- **Each seed enables a random subset of the faults.** With all of them on, the cluster is rarely ready, and
  disk faults, which wait for that, rarely happen.
- **A logged exception fails the run.** MicroRaft catches everything. The most frequent defect below was
  visible only in its log.
- **Bugs are planted in bytecode**, in a private class loader. Decorators can reach only the interfaces, and
  a stale voter or an early close lies behind none of them.
- **Time passes between tasks, not inside them.** A blocking fsync takes none, so power can also be cut at
  the n-th disk operation.

The planted stale voter was the hardest to find: 3 of 600 seeds. A composite fault that builds the
situation (one voter lags, one rolls back, the leader is cut off) did not clearly raise that: 1 of 200.

## Defects

| Seed | Defect | Fix |
|---|---|---|
| 134315 | **Lost commits.** After a drain, a dismissed voter had deleted its log. The comparison took it for the one lost disk, while another disk was damaged and two voters lagged | A node remembers its dismissal, and a log that still lists it is known to be stale |
| 0 | **Lost commits.** A founder with an empty disk was its own quorum, and elected itself | A blank log has no voters; a sole voter that is behind copies the best log |
| 101134 | **Lost chunk.** A draining node with an old disk reported ready without its replicas, so a second disk was allowed to fail | It restores them like any node |
| 11, 74 (4% of seeds) | MicroRaft keeps a tenth of the snapshot interval before a snapshot, and moves the log's head backwards if the previous snapshot is nearer. It then reads null entries | The extra snapshot for a learner is taken only far from the others |
| 577, 582 | MicroRaft counts learners in its quorum check. A leader that could not commit stayed, so restarted voters never compared logs | Our own check, on voters only |
| 189 | With two voters, a restart waited for every seed, also for one that had been drained | Nodes store the current node list |
| 481, 430 | A restarted node knew no address of any current voter | The same list; leaderless voters and the leader announce their address |
| 416, 3663, 4990 | A removed node came back as a dead member, through its last heartbeat or a delayed first one | A registration must have seen the latest membership |
| 125339, 138333 | A draining learner left, was promoted, and was then missing from every quorum | No promotion while draining, no removal while a member |
| 127341 | A chunk waited for a second copy in a cluster drained to one node | The copy count is checked again at each retry |
| 2100588 | **Lost commits.** Two of four voters committed, and the other two elected a leader under an uncommitted configuration | [A majority is enforced](raft-library.md#two-of-four) |
| 1050490 | No leader, for ever. A candidate raised its term, unseen by a voter whose floor dropped its requests, and refused that voter's pre-votes as stale. We had suspected the flipped bits and the voter replacement; they only led to two voters and a floor | A refused pre-vote passes on its term |
| 5032548 | A learner stopped between a snapshot and the promotion in it, and MicroRaft's constructor then failed at every start | The role is derived from the snapshot |
| 7060358 | A voter was dismissed in the middle of a comparison, and crashed on resuming its deleted log | A change of the stored log restarts the comparison |
| 7089688 | No leader, for ever. One of two voters returned with an old disk and followed a delayed invitation. A running replica never compares logs, and no leader was left to dismiss it | It stops when another log lists a later id of its node |
| 739 | A new learner answered a null leader | The answer is dropped |

Two more came from reading the code around those: if a learner held the best log, or the holder's disk was
lost after the comparison, no voter could pass the floor. The voters now copy the log, or compare again.

All defects were in the log, and all but two in Raft membership and recovery. None was found in the router,
the merge or the engine. Most of them need a drain together with another fault.

## False alarms

Five failures were the simulator's own. `RetainedInput` judged an entry before its publications were
reported, and missed publications that reached every node inside a snapshot. `ExactResults` compared a half-read
window of a dropped view. `DurableAcknowledgement` did not see writes that survived a power loss and were synced after
the restart. An added node was given only addresses of nodes that then left.

A separate review of these changes found one looser than necessary: for a half-read window of a dropped view,
`ExactResults` also skipped the receipt's counts, which do not depend on what was read. It checks them again,
and still rejects any wrong or repeated row of such a window. The other four changes precede the checkers' first
commit, so only their result could be reviewed. It requires what the table in `docs/simulator.md` says, and the
planted bugs still fail it. `RetainedInput` asks for garbage at every eighth entry, so it can miss a chunk that is
garbage too early for fewer entries than that, unless its last copy is deleted.

## Runs

| Seeds | Failed | |
|---|---|---|
| 600 | 37 | The first run with the correct ordering in `RetainedInput` |
| 5,000 | 2 | After the snapshot, quorum and seed fixes |
| 20,000 | 3 | All false alarms |
| About 45,000 | 8 | Stopped early: two false alarms, and six seeds for the four defects with six-digit seeds above |
| 100,000 | 0 | New seeds, after those fixes |
| 100,000 | 3 | New seeds on `6aa57f6`. See below |
| Several runs, stopped when the code changed | 2 | Seeds 2100588 and 5032548 |
| 100,000 | 2 | New seeds after the new failover, with shutdowns and short timeouts. Both failures had the short timeouts, but neither cause depends on them |
| 100,000 | 0 | New seeds on `b9bcf99` |

The rate of defects fell with each tenfold longer run, and the worst early one took 34,000 seeds. One clean
run of 100,000 did not mean that none were left.

In seed 1076067 a chunk is synced on nodes 1 and 2 at about 3.7 s, and its proposal is delayed. Node 2 is rolled back at 3.8 s and
registers at 4.1 s. Its first scan misses nothing, because the chunk is not committed yet, so `ChunkRepair.isRestored` becomes true. The chunk
then commits and is acknowledged on the strength of a sync that no longer exists, and node 1 is rolled back at 4.5 s. A later `isRestored`
would only narrow the gap, because a proposal can be delayed for any time. The design had called for the replicas' incarnations in
the descriptor, and we had left them out. Now the descriptor carries one number, the newest incarnation that its sender knew, and the sequencer refuses
the chunk if a replica has registered since, or has left. Either the commit precedes the registration, and the first scan sees the chunk, or it does not
happen. Seed 1001115 had the same cause: both seeds fail with only that check disabled. Reading the code showed one more gap, which no seed had
reached: a node counted a copy that it was still writing as restored.

Seed 90088196 was the only failure of 100,000 on `ac073f9`. An invitation was delayed until its node had become a voter, lost its log and restarted. The node then ran as the same id
with an empty log, and the leader of two voters never committed again. It could also have voted. An invitation now names the run of the node that it is for.

At 64 nodes the first run showed the leader sending 14,500 messages and 25 MB of entries a second. With relays,
no node sends more than 1,900 and 3.2 MB.

A seed fixes the scenario, but any change of the code changes the schedule. So `RegressionTest` is weak
protection, and the defects that a script can reach have their own tests in `LogRecoveryTest` and
`LogComparisonTest`.

## Delay at the subscriber

The ordinary subscriber polls a random node every 200 ms, which says nothing about delay. The timed one follows partition leaders with a Kafka client's timeouts,
so a design gains only what a stock consumer would see. The worst window of three seeds before nodes were hedged, in ms, with a median of 36 without a fault:

| Fault of the | Stall | Kill | SIGTERM | Cut off | Half CPU | +50 ms | 3% loss | Slow disk |
|---|---|---|---|---|---|---|---|---|
| Follower | 445 | 119 | 57 | 471 | 142 | 269 | 255 | 55 |
| Leader | 468 | 70 | 73 | 468 | 149 | 410 | 463 | 56 |

- We expected these to exceed 500 ms, as on separate machines. They do not: nodes spend no CPU time here, and links have no bandwidth limit. The slow leader matches
  the real one (340 to 424 ms), and was still at 410 ms after 2 s.
- In stalls and partitions, results were published within 241 to 320 ms. The rest is probably the client's request timeout, when it asks the silent node for metadata.
- The first stalls took 1,450 ms, because they came within 10 s of the start, when failure timeouts were eight times as long. A run now idles first.

## Kept progress and isolation on every seed

- The first `KeptProgress` failed 3% of 2,500 seeds. Mostly it took empty windows for progress. It also made views wait for one with a UDF,
  against isolation. It now counts only seconds with input, and long views without a UDF.
- The first `IsolatedViews` missed its planted bug in 3,000 seeds, because the table's dead letters also held the input.
- A key limit with a 10 s window admits a few batches per window, so the timeout is then 20 windows, as it was with 2 s windows.
- Each separate scan was charged a record's whole cost. A scan without the UDF now costs 4% of it.
- A voter was removed while it was the target of a handover. MicroRaft's transfer task then throws. The two now exclude each other.
- The profile is flat: checkers take 6%, no method over 3%, and the JIT about a third of the first 500 seeds.
- A chunk of a discarded result could be staged after the discard, and then blocked the same node's next result forever. Chunks now carry
  the generation. Before that, 77 of 32,000 seeds from 110,000,000 failed, none with a wrong answer.
- A full queue drops contributions, and their sender doubled its own resend interval up to 1.6 s, so recovery crawled on idle nodes. Only the
  requester backs off now: seed 110008632 ends after 7 s instead of failing after 44. The first guess, the order of suspended merges, was wrong.
- In about 25 of the 32,000 seeds a fault hit a pane's merge while the short views went on. To prevent that, views would have to wait for each
  other. `KeptProgress` now allows that lag until 2 s after a fault, and finds it whether or not input is computed again.

## Merges that waited for the maintenance

Seed 410064132, one of 100,000, missed the progress limit on a single node with 200 bytes of flow control. We first suspected its 10% message loss, which does not apply within a node.
Only one merge fitted at a time, and the next was resumed by the maintenance, every 50 ms, so 14 s of backlog took over 40 s. Above the limit, merges are now resumed after each entry.
The seed then needs 36 s, so its margin is small: each merge still waits for the previous one's commit.
On `a8bb355`, none of 100,000 new seeds from 420000000 failed.
