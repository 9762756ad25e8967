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

Of 100,800 new seeds on `073e53e`, two failed the same check. In 301070810 it was input that no running node stored, and 301016665 found [a growing timeout](chunk-hedging.md#a-timeout-that-fed-on-itself).

## The promise check on starved cores

[That run](promise-check.md#the-redesign-on-starved-cores) left three suspects.

| Suspect | Test | Result |
|---|---|---|
| The delay limit starts again at each outage | Twice the capacity, a limit of 4 s, and a power loss every 6 s | Confirmed: 10.4 / 12.5 / 12.6 s of input were pending. The input after the oldest window now counts as delay, which needs no memory of outages: 5.8 / 5.5 / 5.3 s |
| Requests reach only 1 s ahead, which hides a backlog from the scaler | 6 to 9 s of backlog at a power loss, nine simulated runs with and without workers | Not confirmed: the latest window took 15 to 25 s, and 16 to 22 s without the horizon. Unchanged |
| The backlog is overestimated | One real node on one core, with the check's `trial_input` | Confirmed, with an unexpected cause: the dry run of an oversized batch |

That dry run counted whole as backlog, although it stops early, and all later jobs of its table waited for it. A started dry run now leaves the backlog, and its deadline
moves by four times its run time. Giving it the lowest priority instead would starve large batches under overload. In one run each, beside such dry runs, windows took up to 3,723 ms
before and 1,151 after, and small batches 3.3 s and 1.2.

Left: a new executor's first estimate comes from synthetic input. With random widths for `RPAD`, a first task was expected to take 989 ms, and took 77.

## Recomputation after a power loss

At 3 million events/s it took about 3 s on cold nodes. In one such run's logs the membership changed throughout, and nodes computed the same slice in two waves, because each change moves shards.
We modeled that on eight simulated nodes, of which a random one pauses for 400 ms every 300 ms. Means of ten seeds:

| Shards go to | Input computed again, s; with pauses | First entry to last window, ms; with pauses |
|---|---|---|
| **The healthiest nodes, in turn** | 1.04; 1.46 | 1,188; 1,919 |
| A home node, unless it is unhealthy | 0.98; 1.36 | 1,233; 1,925, without one seed in which a node stayed down |
| The first node that acknowledges, once six are back | 1.48; 1.86 | 1,573; 2,053 |

Neither alternative is faster, so both were dropped.
