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
| Timeouts are whole seconds | Its clock and executor run about 33 times faster than real time |
| Election jitter is fixed below 100 of its milliseconds, which is then 3 real ones | We supply the `Random`, and widen the range while no leader exists |
| Each commit is followed by an empty request to each follower, and an answer | Dropped unless a heartbeat is due. Nodes learn commits from the leader's feed. That saves 8 of the leader's 16 Raft messages per entry |
| A new follower is probed backwards one entry per round trip | The leader takes a snapshot before it adds a learner |
| An exception in the state machine is logged and ignored | We rethrow it, and the process halts |
| With four voters it commits on two | The recovery rule needs all four then |
| A follower waits out the timeout even when the leader's process has exited | A closed connection skips the clock forward |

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
