# Retention per stream

## Problem

The first release kept the windows of all streams in one queue, under one size limit of 1 GiB. Use from outside showed three faults.

- Bad records of one table evicted another table's results within a minute.
- The default size lasted 53 minutes at normal load, and 5 with a view per viewer. A changed setting was ignored.
- A cap of 100,000 index entries deleted results after 169 s with 200 views, under a retention of a day and 100 GiB.

The cap had a reason: the index is part of the sequencer's state, so it is in every node's memory and in every snapshot.

## Decisions

| Decision | Reason |
|---|---|
| Each view, each table's dead letters and the receipts have their own history | One stream's volume no longer decides what another loses |
| Histories get a max-min fair share of the limit | Each is guaranteed an equal share, and a large one can use what the others leave |
| Dead letters have a fixed tenth | Anyone who can produce can create them |
| Entries older than 30 s move into archive chunks of about 1 MiB or 1,024 items | The state keeps one entry per archive, so the cap could go. A subscriber that keeps up reads no archive |
| An archive counts as at least 256 KiB | The size limit then bounds the index too |
| The default is a fifth of the smallest disk, per replica | Replicas are spread evenly, so the smallest disk fills first |
| The limits are a sequencer command | Every node must expire the same windows at the same entry |

No alternative was built, and these constants were not tuned by measurement.

## Costs

- Histories expire independently, so a segment file can hold live and dead chunks. `SegmentCleaner` rewrites one that is over a third garbage.
- All tables share the offsets of `dead_letters`, which can therefore have gaps.
- Log entries of the first release must replay with the old rule, which `Version3Retention` keeps.
