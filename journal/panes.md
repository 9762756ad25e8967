# Panes

Aggregates lived only in memory, and input was kept until its longest window was published. With a 1-minute view, a restart ran up to a minute of input through every view
again: one rolling restart made all views 15 to 49 s late.

| Option | For | Against |
|---|---|---|
| Replay only the pending outputs | No new format | Still a minute of decoding, and a second fault repeats it |
| Checkpoint the whole open window each second | One read at recovery | Writes grow with the window's keys, not with the second's |
| **Commit each second's state as an internal result** | Reuses the merge, hedging, chunks and the first-result rule | One more commit per key group and second; a new owner reads all panes |

Only the last was built, together with the first. `RepeatedWorkTest` bounds the repeated work at 2 s of input per fault, and failed before. The last second of a window is merged directly, so panes add no commit to its delay.
[performance.md](../docs/performance.md) has the restart figures.

The one surprise: without any fault, about 1% of the records are aggregated twice in the simulator, by speculation. The test therefore counts from the first fault.

## Three seeds of 100,500 in which a long view lagged

Our guess was the requests' backoff. It was involved in none.

- **202050178, 202160144.** The merge had finished, and waited up to 4 s for its turn to send a chunk. At the limit of uncommitted chunks, every waiting result was
  submitted again after each commit, and whichever ran first won, so a result could lose for ever. Outputs now take turns, each with its oldest result. A single
  queue by age was rejected, because one view's backlog would delay all others. In `ResultBacklogTest` the worst delay of the two one-row views fell from 2,169 and 1,620 ms to 503 and 652.
- **202212306** was the checker's. One disk was erased, and the pane's other copy was on a node that stayed down for 14 s. The checker now counts the time
  in which no running node stores a needed pane as part of the fault.
