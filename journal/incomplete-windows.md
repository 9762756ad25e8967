# Windows that lack lost events

**Problem.** Windows by arrival time end before the time that a restore has lost. Steps by event time and updating views continue through it, and only the `lost_history` of one HTTP page hinted at their missing events. A Kafka consumer of the receipts had no sign at all.

| Option | |
|---|---|
| Publish them as skipped | A user who sends the lost events again, or whose connector does, would lose exact results |
| Restart an updating view | It discards the totals of all earlier time to hide a gap of minutes |
| Derive a mark at each read from the stream's gaps | No new format. But receipts outlive their view, and must read the same every time |
| **Store the span of the lost events with each window that overlaps it** | Chosen. One rule for every kind of view, in `LostEvents` |

The mark means "can lack": the cluster cannot know whether all lost events were sent again. A lost event can be up to a minute ahead of its arrival, so the span by event time ends a minute after the restore command ran.
If the nodes start within that minute, a `CUMULATE` that restarts with them stays marked until its window ends. Restarting it a minute later instead would let its windows span the lost time meanwhile.

A run of empty windows is one entry, so the entry holds the span and each window is compared with it. Only an archive with such an entry has format 3. Tables that are created after the restore have no span.

A restore raises the feature level to its release's highest. Otherwise a backup of 0.7.0 would be restored by the rules of level 1, and a later `spillway upgrade` would come too late for this and for [resuming producers](bugs/restore-accepts-lost-sequence.md).
