# Replacing definitions

## Problem

In the first release a view could only be dropped and created. That lost its open window (4,590 of 7,900 events were counted in one reproduction),
its history and its offsets. Functions were loaded from each node's own jars, so a node that restarted with another build mixed two builds in one window.

## Decisions

| Decision | Reason |
|---|---|
| A name keeps its id, and a view has a list of versions by start time | History, offsets and subscriptions belong to the id |
| A switch is at the first boundary of both window lengths that no existing slice has passed | A slice has one plan, so no state is converted and no input is computed by two versions |
| A table whose columns are not merely extended switches together with all its views | Views refer to columns by index |
| A common boundary must occur at least daily | The least common multiple of a few window lengths can be arbitrarily far away |
| A topic keeps its first partition count | A consumer would notice a new partition late, and skip its first rows |
| A function names its jars by content hash, and the log stores them as chunks | Every executor runs the same bytes. Chunks are repaired like results, and do not pass through Raft |

No alternative was built or measured.

## A wrong first version

`effective_time` was the later of the switch and the sequencer's time when the node composed its response. On a busy machine the second could pass the first:
`LiveDdlIT` saw a window of the new view that began 7 ms before `effective_time`. It is now the time of the switch itself.
