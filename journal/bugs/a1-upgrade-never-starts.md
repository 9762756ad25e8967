# A1: the upgrade from 0.1.0 never started

**Found by** the independent operator tester. After 3,000 requests on 0.1.0 and the documented upgrade to 0.2.0, no node became ready.
Each voter resumed, failed with a `NullPointerException` inside MicroRaft, and resumed again.

**Cause.** MicroRaft keeps its log in a ring buffer that is sized by the snapshot interval, and a longer restored log overwrites its own first entries.
0.2.0 cut the interval from 8,192 to 2,048, which left room for 2,508. The files were intact. The archive of `UpgradeIT` had only a few hundred entries past its snapshot.

Two related defects:

- Each stopped replica stayed in memory with its log, because MicroRaft's report timer referred to it for a day.
- A snapshot that 0.1.0 took just before a multiple of 2,048 made MicroRaft keep entries that it did not have. A follower that needed them did not catch up.

**Fix.** The buffer holds the restored log and 16,384 entries more. Sizing it by a voter's own log would not do: after a restart nothing past the snapshot
counts as committed, so a lagging follower must hold the leader's whole log. A stopped replica cancels its timers. A replica lengthens its interval if the restored snapshot is too near the next.

**Tests.** In `RaftReplicaTest`: `commitsRestoredLogThatIsLongerThanTheSnapshotInterval`, `stoppedReplicaIsNotRetainedByItsTimers` and
`followerCatchesUpFromARestoredSnapshotJustBeforeTheNextOne`. Each failed without its fix. A first version of the last one had a sole voter and passed without it,
because MicroRaft keeps entries only for a voter whose position it does not know. `UpgradeIT` now opens archives of both releases, each with a long log.

**Cost.** About 64 KiB of heap per voter.
