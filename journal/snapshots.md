# Snapshots of the sequencer

**Decision:** a second copy of the state follows each voter's copy on its own thread, which encodes it and writes it to a file shortly before
MicroRaft asks for a snapshot. The snapshot is that file and the few entries since.

## How we knew

Runs on separate machines had single late windows that we blamed on the hosts, and the first soak had four late bursts with no known cause.
Once voters logged silences above 100 ms, all of them reported one at the same moment, about 100 s after each start: entry 8,192. Raft's thread
encoded the state, wrote it and deleted the old log, on all voters at once.

| Producers × partitions | Effect |
|---|---|
| 250 × 56 | No commit for 105 ms |
| 500 × 128 | A window of 548 ms, and a burst p99 of 610 ms |

Our benchmarks had been shorter than the interval. The state grows with the producers and with the retained results, so the stall would in time have
exceeded the failure timeout.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer interval, or snapshots only at low load | Moves the stall, and keeps hundreds of MB of entries |
| Different indexes on each voter | Hides the followers' stalls, but not the leader's |
| Copy-on-write producer histories | Leaves out the result index, which also grows |
| Decode the last snapshot and replay the log in the background | No standing copy, but over a second of CPU in one piece |
| A standing copy on its own thread | Chosen. It costs one more copy of the state in memory, and applying each entry once more |

MicroRaft wants the content at once, at its own index, which is why a snapshot has a tail of entries. If the file is not ready in time, the state is
encoded on Raft's thread as before. The snapshot for a node that has fallen behind is encoded by the same copy.
