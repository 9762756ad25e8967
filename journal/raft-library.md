# The Raft library

## Problem

The sequencer needs commits in a few milliseconds, failover within about 250 ms, and a library that
runs inside a deterministic simulator. It must also survive a voter that returns with an old disk.

## Options

Probes made before this work: five voters on loopback, 200 entries/s, fsync on, 100 ms timeouts.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
|---|---|---|---|
| Commit p50 / p99, ms | 2.7 / 8.7 | 3.5 / 6.0 | 10.6 / 27.6 |
| Gap after killing the leader, ms | 121 to 186 | 141 to 301 | 205 to 511 |
| Dependencies | 0.3 MB | 73 MB | 20 MB |
| An old disk votes and loses commits | yes | yes | yes |

We chose MicroRaft: it had the shortest failover, and it takes our clock, executor, transport and store,
so it runs in the simulator.

## What reading its source changed

| Finding | What we do |
|---|---|
| Timeouts are whole seconds | Its timers run 20 times faster than real time. Its clock stands still, and our own detector starts [elections](timeouts.md) |
| Election jitter is fixed below 100 of its milliseconds, which is then 5 real ones | We supply the `Random`, and widen the range while no leader exists |
| Each commit is followed by an empty request to each follower, and an answer | Dropped unless a heartbeat is due. Nodes learn commits from the leader's feed. That saves 8 of the leader's 16 Raft messages per entry |
| A new follower is probed backwards one entry per round trip | The leader takes a snapshot before it adds a learner |
| An exception in the state machine is logged and ignored | We rethrow it, and the process halts |
| With four voters it commits on two | That is [unsafe](#two-of-four). We withhold acknowledgements until three have the entry |
| A follower waits out the timeout even when the leader's process has exited | A closed connection starts the election |

We now call a few public methods of its `impl` package, to start an election and to overlap requests. An upgrade must check those.

## Two of four

We had read that MicroRaft commits on half of an even group, and took it for safe, because an election needs three of four. That holds only
within one configuration. In simulator seed 2100588 a leader of {0, 1, 3, 4} appended the removal of node 3 and lost its leadership. Node 3 then led,
and committed with node 1. The old leader still had its uncommitted configuration {0, 1, 4}, and was elected by node 4 alone, without those commits.
Single-server changes rely on majorities of neighboring configurations overlapping. Every replacement of a voter passes through an even count.

The quorum is computed in a final class. A phantom fifth voter would need two changes at once. So `MajorityGate` holds back acknowledgements.

## Entries in flight

With one entry in flight, a result or a closing entry waited for half a commit on average. Now up to three are, but input still waits, because
each entry costs a message to every node. MicroRaft sends one request per follower at a time, so we clear that state, and the next request repeats the
unanswered entries. `CommitLatencyTest`, with round trips of 8 ms and so a floor of 16 ms: 20.3 ms before and 16.5 after, with 115 and 120 entries/s.
This is virtual time, and was not measured alone on real machines.

The first version paused commits for 50 ms in one of 1,200 such commits. A heartbeat took the cleared state and repeated the old entry, and MicroRaft sends nothing
after an answer without progress. We now send what is missing after every answer.

At 32 separate machines a commit took 14 ms for the leader's own node, about 25 for relays and 30 for the others. Sending urgent entries directly
would save the relay's hop, but would cost the leader, whose network was the busiest, 31 messages at once. Not tried.

## The old disk

While a leader exists, a restarted voter is removed and added again under a new id. Without a leader,
the plan was "compare logs, and only the best log campaigns". Two things were missing from it:

- A leader that is merely paused still counts the forgetful voter's old acknowledgement, and can
  complete a commit after the comparison. So the comparison has two rounds, and the second raises the
  running voters' term.
- "Only the best campaigns" has to hold for later elections too. A resumed voter keeps the best position
  as a floor, and its transport drops vote requests below it, its own included. With the floor, an
  empty disk is just the oldest possible one, and may resume its id too.

We considered copying the best log to the recovering voter instead. It needs a transfer protocol beside
Raft's own, and gains nothing over the floor.

## A failure

The first version made the founding node the only member of the initial configuration. A scripted test
wiped that node's disk and cut all power. The node resumed its id with an empty log, found itself the
only voter, and became leader without sending a message, so the floor never applied. The initial
configuration now names nobody, and the founder's first entry makes it a voter.
