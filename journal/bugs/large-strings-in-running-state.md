# Large strings in running state ended a node

A `HOP` with `LAST_VALUE` of 1 MiB strings ran a node with a 1 GiB heap out of memory after 140 events, and again after its restart.

The first guess was a batch of finished groups that is bounded by count. Those batches are bounded by bytes. A class histogram showed 400 to 530 MB of live arrays, as the two pools had counted, in 980 MB of used heap:
G1 gives each such array two regions of 1 MiB. One pool of 20% survives that factor, and two of 50% in all do not.

Rounding up in the accumulators would also change which records exceed a task's limit, and so which are dead letters. State that has seen a group of 512 KiB now counts four times instead.
The same input then reached 548 events, and was refused with the view's name. `RunningStateMemoryIT` covers it.

The files of spilled state also counted as those of the table's late windows, so that admission extrapolated a backlog after a short outage. They now count for the view.
