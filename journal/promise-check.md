# The independent promise check

The testkit and the simulator were written together with the product, and no test of real processes lost
unsynced writes. [The check](../docs/promise-check.md) was written from the requirements and the documents,
apart from the product, and ran on separate machines that can lose power.

## Design

**Identify each event, not only totals.** With sums per product, a lost event and a repeated one can cancel,
and an unknown outcome makes the expected value ambiguous. A row per event would be 20 million rows for each of
11 readers. A request of 60 events with one power of two each needs one row: the sum has as many bits as the
count only if no event repeats. The other views are then compared exactly, unknown outcomes included.

**Make events expensive, not many.** Eight UDF calls cost about 170 µs per event, so 60,000 events/s needs
workers. The history of nine minutes is 66 MB and is checked in 31 s. The check therefore says nothing about
faults at 3 million events/s.

**Read each node directly.** A stock consumer goes to the partition's leader whatever its bootstrap address,
so "the same bytes on every node" needs raw Fetch requests.

The limit of 30 s without progress was set before the first run. No check changed between the runs.

## Runs

A schedule injected the faults of machines, disks and the network. Each machine also killed, paused and changed
the clock of its own processes at random: a node once in 70 s and the leader once in 14 s (110 s and 25 s in
run 1). The counts omit what a replaced machine had injected before it was destroyed.

| Run | Commit | Load | Faults | Power losses of all nodes | Events | Longest stall of all subscribers | Outcome |
|---|---|---|---|---|---|---|---|
| 1 | `f307601` | 560 s | 125 | 1 | 23.8 million | 8.9 s | Passed |
| 2 | `e50a6c6` | 510 s | 141 | 6 | 20.7 million | 25.5 s | Passed |
| Control | `e50a6c6` without `fsync` | 60 s | 1 | 1 | 2.3 million | 36.6 s | 11 checks failed; 547,723 events missing |
| 3 | `4309e7b` | 330 s | 72 | 5, each erasing one disk | 12.9 million | 44.4 s | **`RECOVERY` failed** |
| 4 | `d6eb6a5` | 560 s | 149 | 5, two erasing one disk | 21.3 million | 20.0 s | Passed |

No run of the real product lost, repeated, reordered or changed anything.

## Found and fixed

**Two wrong clocks of eight stopped all windows for 44 s (run 3).** One node was an hour ahead and another 45 s.
A new leader stamped entries as soon as it knew three clocks, a majority of the voters. Time jumped by 45 s at
that election, which two wrong clocks among the first three explain. Time cannot go back, so no window closed
until the right clocks arrived there. With both an hour ahead, it would have been an hour. The first guess was
the erased disk 14 s earlier; the late-window log, which claimed a wait of 42 s for a window that had just
ended, pointed to the clock.

For the first 500 ms of a term, a leader now waits if its known clocks differ by over 1 s and no majority of
the nodes confirms the median. Clocks that agree cost nothing. Waiting for a majority of all nodes in every
case was rejected: three voters must serve when the other five nodes are down. The regression test in
`LogRecoveryTest` did not reproduce the jump with two wrong clocks in 20 elections, and did with three. Run 4
began with the same two wrong clocks.

**A backlog without arrivals got two workers (run 2).** After a power loss, one node had 17 s of recomputation.
The scaler let a backlog at most double the workers that the arrival rate needs, with a floor of two, and the
rate was zero. While the demand is below the local capacity, it now launches enough to drain the backlog in
2 s. In `ScalerTest` that took the drain from 7.8 s with 2 workers to 2.2 s with 15. The gain on real machines
was not measured by itself. The 25 s stall in which this showed also contained a partition, a second power loss
and two faults of the leader.

**SIGTERM logged "An HTTP request failed" with a stack trace** when an answer outlived the event loops. No client
saw status 500. It now counts as the ordinary `unavailable`.

## Found and left

- If most reachable clocks run ahead and are corrected, windows still stop until time catches up. Letting time
  advance at half speed would avoid that. The limit is in [guarantees.md](../docs/guarantees.md#availability).
- Run 4 had two stalls of 19 to 20 s, and one client waited 28.8 s, close to the limit. One coincided with two
  killed nodes followed by a power loss of all, the other with a partition of two nodes during which two more
  were killed, and ended when the partition did. A restarted voter does not vote until it is admitted again, so
  restarts in quick succession leave no majority. These stalls were not analyzed further.
- After a restart of the whole cluster, the leader logs "no heartbeat for 23 ms" when it fences the old
  incarnations. The number is the silence of the node, not of the incarnation.
- Once in run 4, a Raft replica handled a vote request after its file had been closed, and logged a fatal
  failure. It could not persist the term, so it did not vote, and the node became ready without a restart.
