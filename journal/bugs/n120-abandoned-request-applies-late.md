# N120 (C2): an abandoned request applied after a partition

**Found by** the independent history tester. A `DROP VIEW` and a retention of 5 s timed out during a partition. TCP delivered them after it, and they deleted the results of later, acknowledged changes.

**Cause.** `RequestOrder` dated a request from when the node read it, so it saw no delay before the node's host.

**Fix.** A request is dated from the last event that provably preceded it: the previous response on its connection, or the handshake. If that is over a second ago, the request may change
only subjects that no other request has named since. Each script stores its subjects in the key-value store, so that every node also learns of a statement that changed nothing, such as
`CREATE VIEW IF NOT EXISTS`. This replaces the comparison of catalogs and the separate rule for long stalls. `sql`, `drain` and `autoscale` send a GET first, which dates their requests exactly.

**Test.** `DelayedRequestIT` and `RequestOrderTest`. The tester's script passes with a real partition.

**Cost.** A request on an idle pooled connection gets one 503 if another connection has named the same subject meanwhile: the node cannot tell it from a delayed one. Each administrative request waits 5 ms for a FIN, and each command makes one more round trip.
Pipelined requests all date from before the first. After a second they yield even to their own predecessors, because the log does not record which connection made a change: the independent change tester got 503 for 52 of 60 pipelined replacements of one view.

## What remains

A proxy can accept a request, hold it, and pass it on over a connection that it opens or uses later. The node then receives the same bytes at the same times as from a client that has just sent the request,
which it must apply. So no rule on the node can separate the two. The same holds if a partition begins between the last two packets of a handshake.
Such a request is still dropped if the client's FIN follows within 5 ms. Only a token that every client must fetch first would close the gap, and it would break every `curl` command in the docs.

## Failed attempts

| Attempt | Why it failed |
|---|---|
| Wait 500 ms for the client's FIN on an idle connection | A client that times out need not close, and the FIN can be later. It was on main briefly, with a weaker sentence in the docs |
| Send an interim response and wait for a reset | Silence proves nothing, and a proxy acknowledges it |
| Close idle connections at each change | It breaks producers and readers that have nothing to do with the change |
| Refuse after any other script | Sound, but administrators of unrelated views would get 503 all the time |
