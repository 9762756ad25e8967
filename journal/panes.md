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
