# Feature levels

Every upgrade stops the cluster, because `Handshake` and each message demand equal versions. Long state will get a stored format soon, and the releases that write it should be able to serve side by side.
A release can only be the older half of a rolling upgrade if it already stores and checks a level, so that part comes first.

## Built

- A node sends its `FeatureRange` with its registration. The sequencer stores it per node, and rejects a range without the committed level.
- A node that applies a state with such a level exits, and says which release it needs.
- A new cluster takes the highest level of the first node that registers. An older cluster is at level 1. A level in `Initialize` was the alternative, but a restore has no such command.
- Each slice stores the level at which it began.

One number was chosen over a set of named features: releases are linear, and each combination of names would need its own tests.

## Not built

1. **`spillway upgrade`** shows `FeatureLevels.findRange` of each member. It then proposes `SetFeatureLevel(expected, next)`, which the sequencer rejects unless every member that is not drained has registered a range with `next`. A member that is down counts, because it may return.
   The level never falls. Until that command, any node can go back.
2. **Writers ask the level.** A table in the code maps a level to the versions of entries, snapshots, exchange messages and plans. The leader writes the entry version of the committed level.
   Proposals are encoded by their sender and decoded by the entry's version, so a command that changes gets a new tag, as `Register` did.
   A node writes its snapshot in the committed level's version too, or it could not go back.
3. **Slices.** `RunTask` carries `Slice.getFeatureLevel`, and an executor applies that level's decoding, functions and partial format, so that two copies of a task agree. An interval's `StageGraph` comes from the level of its first slice.
   A release supports a level until no slice or state of it can remain, so `upgrade` must refuse to leave a level more than one step behind.
4. **Handshake.** Each side sends its range, and the connection fails with both ranges if they do not overlap. A router gives a worker only tasks whose level it supports.
5. **The reason.** A node that is too old may meet an unknown entry or snapshot version before it sees the level. That error names the versions, but not the remedy. The handshake should carry the committed level, so that the node stops there.
6. **SQL.** The planner refuses a feature above the committed level, and names `spillway upgrade`.

Test it with two builds whose formats differ, and in the simulator with a range per node in `LogConfig`.
