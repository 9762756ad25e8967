# Failure detection and failover

**Decision:** one detection per failure. An exit is proven by a refused connection. Silence is judged after 200 ms, doubled for each
member that changed in the last 10 s, and never before twice the longest silence that a live node has shown; at most eightfold.
Nodes start with a 1,280 MB heap that grows in small steps.

## The length of the timeout

| Option | Result on separate machines |
|---|---|
| 240 ms and 300 ms, fixed | At 3 million events/s one false suspicion cost the survivors enough CPU to cause the next. Results fell 45 s behind |
| 400 ms and 400 ms, backoff up to eightfold | No cascade. But a real failure soon after another would wait 3.2 s |
| The same, up to fourfold, with a memory of 15 s | No cascade, but a paused leader was fenced after 575 ms, past the whole limit of 500 |
| 200 ms, up to eightfold, and twice the longest survived gap | Chosen. The cap is the same 1.6 s. Paused leaders were fenced after 260 and 261 ms of silence. These two runs had gaps of up to 184 ms and no false fence |

Overloaded nodes without workers were still fenced with 400 ms. The collection logs showed the cause: the heap grew inside a pause,
which took 588 ms in one case and 1.1 s at worst, probably from page faults on these virtual machines. We had assumed that
pauses depend only on live data. A larger initial heap and small steps removed them.

The margin at 200 ms is thin on busy machines, and the rule about gaps is what widens it: pauses rarely jump from nothing to
200 ms. One that does costs a fence. The new log line for long gaps also exposed the [snapshots](snapshots.md), which stopped
all voters for 105 ms and more. We did not try less than 200 ms. The soak had no false
suspicion in 28 minutes. Three 300 s bursts on nodes with high steal time had one, which cost a window of 411 ms and caused no second one.

**The false fence at start-up** hit node 0 in 10 of 21 local runs on a busy machine, just before the first event. Stack samples of its main loop showed the first fetch of
`window_receipts`, which loaded Jackson's and Kafka's classes there for 218 and 234 ms. A node now encodes one receipt before it joins, and none of 30 runs had that fence. This does not explain
the fence in the 300 s burst. A node that was stopped for nine tenths of the time was fenced in three of nine runs, so steal time alone can.

## Serial waits

`FailoverTest`: five nodes, round trips of 2 to 10 ms, proposals every 10 ms, virtual time, in which an fsync takes none. The figure is
the time from the fault until a survivor has applied the fence, in ms, as mean / maximum of 12 seeds. That entry also closes any window that is due.

| Fault | Leader, before | Leader, after | Follower, before | Follower, after |
|---|---|---|---|---|
| SIGKILL | 141 / 216 | 41 / 47 | 81 / 86 | 19 / 23 |
| SIGTERM | as SIGKILL | 10 / 12 | as SIGKILL | 14 / 18 |
| Pause | 532 / 547 | 239 / 244 | 401 / 406 | 200 / 213 |
| Cut off | 536 / 590 | 243 / 253 | 399 / 411 | 197 / 208 |
| Sends, but does not receive | 889 / 963 | 348 / 357 | 1,598 / 1,607 | 289 / 295 |

The changes were made together. The shares below follow from this table and from the constants, not from separate runs.

| Wait | Change | Share |
|---|---|---|
| The timeout | 200 ms instead of 400 | 200 ms for any silence |
| The new leader gave the old one two more heartbeats | It inherits the silence that caused the election. If only the old leader's Raft log has stalled, its main loop says so, and it is not fenced | 80 ms |
| A closed connection might be a live node's, so it had 80 ms, times the backoff | A probe. A refusal fences at once; without one the 80 ms remain, with no backoff | 60 ms for an exit |
| MicroRaft checks its timeout every 50 ms, and refuses pre-votes that come a moment early | Its clock stands still, our detector starts the election, and early requests are handled again | 10 to 20 ms, and the tail |
| Split votes | Only the best log, then the lowest id, acts on its pre-votes | Some of the tail |
| Delays still split 4 of 600 elections, each for about 150 ms | The preferred candidate repeats the vote when all answers are in | None slow of 1,600; measured alone |
| A node that cannot receive kept reporting a leader for three timeouts | Heartbeats carry the feed's age | 1.1 s |
| A leader that cannot receive stepped down silently, and could append a fence of everyone | It tells the voters, and fences only while it hears a quorum | One timeout |
| Followers had no connections to their next leader | They connect at each change of membership | Not measured; the simulator has no handshakes |

Proposals were already resent at the new leader's first message. The return of the old leader caused no election before or after, and no gap of more than 15 ms
between commits; the test now requires that.

A wrong guess: that the best log should always win. A leader that has stepped down has the best log, asks for pre-votes, and cannot
hear the answers. The others yielded to it, and that case took up to 493 ms. Its requests are now left out of the order.

SIGTERM has no leadership transfer. The node has itself fenced, and its closed connections then start the election. A transfer would save one round trip.
Announcing the new leader before its first commit would save another. Neither was built.

## Real processes

Five nodes on five cores of a busy machine, 4,000 events/s, one run each; ms after the signal, from the nodes' logs.

| Fault | Noticed | New leader | Fence issued |
|---|---|---|---|
| SIGKILL of the leader | 37 to 46 | 85 | 99 |
| SIGSTOP of the leader | 198 | 221 | 226 |
| SIGKILL, SIGSTOP of a follower | | | 23, 170 |
| SIGTERM of the leader | 156 to 169 | 194 | 114, after 104 spent answering its input |

The one-machine profile on a quiet 32-vCPU machine, three alternating runs of `75d58bd` and `6db9d23`:
`benchmarks/run --warm-up 8 --lead 2 --hold 40 --tail 2 --kill-node 17.9 --pause-node 44.9`. The window after the paused leader took
466, 1,197 and 1,624 ms before, and 896, 558 and 684 ms after. The ranges overlap, so this shows no gain by itself: the host was busy, both commits had slow windows without any
fault, and these figures include recomputation and a consumer that waits for the paused node. The old commit needed extra terms in two of its six elections, and
the new one in none. Neither fenced a live node.

## Clocks that are set back

Time used to stand still until the corrected clocks reached it, so an error of an hour stopped all windows for an hour.

| Option | |
|---|---|
| Let time go back | Published windows would open again |
| Refuse large steps forward | A real outage, or the correction of clocks that were behind, looks the same |
| Run at half speed | Converges soon, but each window would count twice the events |
| Run 10% slower | Chosen. Results keep coming and counts are 11% high, for ten times the error. The leader logs it |
