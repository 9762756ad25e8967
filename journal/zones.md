# Zones

**Decision:** one `PlacementPolicy` ranks nodes by health first and by zone second. Only one rule outranks health: a chunk is not durable in one zone.

## How we knew

Copies and standbys went to consecutive ids. Killing three consecutive nodes of nine under load left chunks without a copy, and acknowledged events were never published.

## Options

Only the chosen ones were built. The others were rejected by the reasoning here, not by a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Zones for an acknowledgement | Two. The third is preferred, and repair adds it | Three: a lost zone would stop all writes |
| The successor in another zone | A ring that interleaves the zones | The next id: with zones 0-2, 3-5 and 6-8, nodes 3 and 6 would get all copies of the first zone |
| A hedged write | First the zone that lacks its copy, then another | Always that zone: the timeout grows fourfold for each of its dead nodes |
| A node without a zone | Its own zone, and no zones count until two are named | One shared zone: the last node of a rolling restart would get every chunk |
| Uneven zones | A copy in each, and a warning | A limit on a small zone's share: two copies in one zone do not survive that zone and one more node |
| Two zones, one of them down | Refuse input until the nodes return or are drained | Acknowledge in one zone: a weaker promise exactly when it matters |
| Workers | The router's zone, up to that zone's share of the cores | Up to its slots: three workers per core there, and idle hosts elsewhere |

## Results

The worst window at the subscribers after the leader's zone fails, in milliseconds. Each real run had nine nodes and three launchers on a busy machine,
30,000 events/s of `fraud` on workers, and only exact rows.

| Fault | `bin/simulate delay --nodes 9 --zones 3`, worst of 4 seeds | Real processes, one figure per run |
|---|---|---|
| SIGKILL | 333 | 355 |
| SIGSTOP | 630 | 608 |
| All packets dropped | 1,353, published after 484 | 4,025 with a consumer's `socket.connection.setup.timeout.ms` of 1,000; 586 and 691 with 300 |

In the run with 4,025 ms the nodes committed that window after 506 ms, and only one of four consumers was late. We infer that it tried several dead nodes in turn.
Two runs also killed the next leader as the repair began. They stayed exact, and the repair finished 10 s later.

## Lost input

A table is refused as soon as the state shows a closed interval that needs an unreadable chunk: 0.7 s after three of nine nodes without zones were killed, where it took 30 s.
`skip windows` then gave up one window of 1 s and one of 10 s. The other 26,637 acknowledged events were exact.

A skipped window has no rows. Publishing the rows of its remaining input was rejected, because they would look like a whole window's.
The first version gave every receipt a `skipped_count`. The upgrade test showed that this changed the bytes of receipts that had already been read, so only skipped ones have it.
A lost chunk of a published window stopped the archiving of its view, whose index would have grown until all input was refused. Such an archive now links its rows.
