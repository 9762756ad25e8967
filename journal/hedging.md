# Hedging and poison records

The rule for hedges has since been replaced; see [last-tasks.md](last-tasks.md).

**Problem.** A killed worker closes its connection, and a late one has no tasks yet. A paused worker
is the hard case: it silently holds a task, and with it a window.

**Options.** A timeout alone (`router.hedging=false`: retry after 1 s of overrun), or a speculative
copy after a short deadline. The ledger accepts the first result in both.

## Virtual time

The production router with 50 forced workers, its share of 400, at 375,000 records/s. Every 5 s, 5% of
the workers are killed and 2% paused. Time from a slice's close to its last task, over 1,200 slices:

| | p50 | p99 | Worst | Slices over 150 ms | Worker CPU / necessary CPU |
|---|---|---|---|---|---|
| No faults, either option | 3 ms | 6 ms | 6 ms | 0 | 1.0000 |
| Timeout only | 4 ms | 1,081 ms | 1,130 ms | 169 | 1.0005 |
| **Hedging** | 4 ms | 26 ms | 35 ms | 0 | 1.0006 |

This is one router. With eight, the timeout alone would delay most windows that follow a pause.

## Real processes

Three nodes, 18 forced workers on 4 cores, 67,500 records/s for 30 s; 5% start late, and every 5 s 5%
are killed and 10% paused. One run each, both exact. The load average was 36 to 86 from other work,
which is why the series was not repeated; only the difference means anything.

| | Windows over 900 ms, from 3 s after the onset | Worst of them | Hedges (won) | Wasted share of task CPU |
|---|---|---|---|---|
| Timeout only | 6 | 1,229 ms | 0 | 0 |
| **Hedging** | 0 | 342 ms | 150 (32) | 4.0% |

Under contention most hedges lose, so the budget is 10% of the completed work, half of its reserve is
kept for slices that are closing, and deadlines scale with the slowdown of all executors.

## Telling poison from a kill

To the router, a record that halts the JVM looks like a kill. The evidence is therefore weighted: an
executor's own report of a hang or an exit counts twice as much as its disappearance after a confirmed
start, and the watchdog counts CPU time and its own checks, so a pause produces no report.

- We split 64 ways instead of bisecting, because each round costs an executor: two rounds for 4,096
  records instead of twelve. With real processes and 301 records, the whole test case took about
  1.4 s for `System.exit`, 3.7 s for `Runtime.halt` and 8 s for a hang.
- **Wrong guess:** that six kills cannot all fall into the microseconds of one record. A test that
  killed executors at a fixed time after each start did exactly that, and condemned a valid record.
  An executor must now outlive a varying 200 to 400 ms before it gets such a record again. The rule
  remains statistical for silent exits; exit codes from the parent process would make it exact.

## Malformed partials

The combiner folds a partial on another thread, after the ledger has accepted it, so an exception there
had to stop the node. Undoing a half-folded partial would need a copy of the table. The router now
checks the encoding before it accepts a result, in one pass without hashing: 17 to 29 µs for the 10 kB
partial of 1,920 `fraud` records, whose folding takes 74 to 114 µs. At 200 tasks a second that is about
0.5% of a core. The compressed rows of dead letters are checked by their checksum only.

A rejected result is no evidence against a record. Otherwise one faulty worker that reconnects could
get a valid record condemned.

## A node without executors

Silence alone does not show that executors are broken: a task may be long, its input unreadable, or a
poison verdict uncommitted. The node therefore needs 8 s without an answer **and** a missing or lost
executor. Giving up the incarnation reuses the path of a fence. Moving only the units of a live node
would have needed a second kind of failover in the exchange.

A missing UDF jar can affect every node, and a cluster without live nodes could not drop the view. So a
majority stays. `ExecutorDefectTest` has four defects; without the two reactions, five of its nine runs fail.

## The workers of a failed node

A killed node resets its connections, but a paused one kept its workers for their 3 s timeout. A shorter
timeout would need heartbeats every few tens of milliseconds on every connection. Launchers already get
the membership from each node, so they pass the newest one to their workers on standard input. They also
ignore a fenced node's requests to kill workers that now serve another node.

Reading ahead for closed slices took a survivor's share of one second of input, with reads of 25 ms and
twice the peak rate of new input, from 168 to 151 ms in virtual time.
