# Where the split and the merge go

## Problem

A fifteenfold burst has to move onto hundreds of short-lived workers within two seconds, and three
things go wrong at that scale: one slow worker holds back a watermark, the merge receives one partial
per worker per key group, and a retry after a worker's death counts events twice.

## What published systems do

We read the Sponge paper (Song, Um, Elnikety, Jeon and Chun, USENIX ATC 2023) for this entry. The
other rows come from the project's earlier survey of papers, documentation and source code; none of
these figures is our measurement.

| System | Mechanism | What we took | What we left |
|---|---|---|---|
| Sponge | Inserts router, transient and merge operators at compile time. A marker in the data channel switches a route. The merge waits for the same watermark from the machine's task and from all its transient tasks. Workers are kept warm or restored from snapshots. Evaluated on 60 s windows and up to 200 functions; tail latency is 88% below scaling on machines | Both plan shapes exist from deployment. The router forwards bytes unopened. State never migrates | The watermark, because it is a minimum over workers, so the slowest one sets every window's delay. State on a worker that has no second copy. The warm pool |
| Flock | Fragments of a window carry their number and the total | Completeness over numbered input | Merging in a function's memory |
| Pado | Output of evictable machines counts only after a commit | A partial is accepted whole or not at all | One master in the path of every commit |
| Discretized streams, Starling | Small deterministic tasks that may run twice; the first answer wins | Retry, hedge and zombie as one case | A central barrier per batch; object storage in the path |
| Scalog | Replicate first, order afterwards | Consensus carries descriptors, not data | |
| Hazelcast Jet | Accumulate per node, then combine across nodes | The two-level merge | |

None of them reports a sub-second p99 through a burst while workers die.

## Options for the split

| Option | Work on a node per event | Consequence |
|---|---|---|
| After decoding, by key (Sponge splits at shuffle edges) | Decompression and JSON, about 0.5 to 1 µs | At 375,000 events/s per node that is a third of a core before any query runs, and a hot key still lands on one worker |
| Before decompression, by producer batch | A checksum and a copy of about 55 bytes | Every worker sees every key, so partials shrink the data less |

We split before decompression. The node's cost in a burst is then per byte, whatever the query costs,
and skew cannot overload a worker. The price is rows: a task of 500 burst events gives about 139 rows,
so the router's combiner folds about a quarter as many rows as there were events.

## Options for the merge

| Option | Messages per owner per window | After a worker dies |
|---|---|---|
| Workers send to key group owners | One per task, about 2,700 at the peak | Some owners may have its partial and others not, so each owner needs a ledger of tasks |
| Workers answer their router, which sends one contribution per window | One per node | Only the router's ledger is involved |

We merge in two levels. [fan-in.md](fan-in.md) has the measured comparison.

## Cover units

The starting design cut each node's input into a few fixed units per window, so that survivors could
share the recomputation after a failure. That multiplies the contributions in every healthy window, and
with sparse keys smaller tables combine much less: 375,000 burst events give about 23,000 rows in one
table and 34,000 in eight (expected values for the key distribution).

A unit therefore has two granularities. A live node sends it whole. Once its incarnation is fenced,
survivors recompute it in 14 lanes. An owner takes the whole or the lanes, never both. This cannot
deadlock, because a fence is permanent: an owner that has taken one lane knows that all will come.
