# Bounding what background work and reads load

**Problem.** Only merges and running state were counted. An independent test of the limits ended nodes in five ways with valid input: history by event time, packing compactions, joins after the aggregate, updates of mirrors, and reads of long rows.
In each, the size of one piece of work was bounded, and the number of pieces followed the views, the backlog or the clients.

**Decision.** Work reserves the length of its chunks before it loads them. The sequencer's state has those lengths, so nothing is estimated from content.

| Option | Why not |
|---|---|
| Accounts in the memory pool | The pool reacts after the allocation, by spilling. Loaded chunks cannot be spilled, and refusing input does not stop work that a restart repeats |
| One budget for all loads | A lookup holds its keys while it waits for chunks, so it would wait for itself. A paused compaction would also block windows |
| A limit on the number of tasks | Their sizes differ a thousandfold, so it is either too slow for small ones or too large for the heap |

So each kind has a budget of a fifth of the memory limit, which is 30 MB on the smallest heap. Together with the pools they exceed the heap on paper. They are not all full at once in any run so far, and no test fills them all.

**A reservation must not wait for a lost chunk,** or one damaged table would stop the others. A round of a lookup frees its memory after 1 s, an excerpt after 1 s, and a mirror's update after 10 s. A compaction keeps its reservation, which delays only other compactions.

**Steps** could not be reserved, because they are replicated state that a crashing cluster already has. They were made 20 times smaller instead, and admission counts them. The first version counted only collected steps.
Three nodes then acknowledged a whole month before the first window was collected, so uncollected records count too while the watermark shows history.

**Not reserved.** Joins of up to about 1,000 keys, updates of mirrors up to 32 KiB and rows up to 8 KiB, which other limits bound. The key ranges of cached chunks, at about 200 bytes per 512 KiB of a table.
The queue of an inner view by arrival time whose join waits for its other side, which grows by one window per step.
