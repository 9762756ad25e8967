# Unstable links

**Problem.** In the [promise check](promise-check.md), a leader with 30% packet loss kept leading and fenced six healthy nodes, and no window appeared for 9.9 s.
A leader whose syncs took 500 ms kept leading for 11 s. A follower with 30% loss was fenced, registered again 78 ms later and was given lanes to recompute.
Each fault causes many silences that end before the timeout, and each such silence lengthens [the timeout](timeouts.md).

**Decision.** The leader counts stalls per link, and compares links to find the faulty end.

| Option | |
|---|---|
| A timeout that does not grow | Rejected: it caused cascades of fences on saturated nodes |
| TCP's retransmission counters | Not built: they miss a slow disk, and the simulator has none |
| A fixed wait before a fenced node registers | Not built: it delays every rejoin, and does nothing about the leader |
| **Stalls, less the sender's own pauses** | Chosen. A heartbeat carries the time since the previous one |

`FailoverTest`, 30% loss on all links of one node, 12 seeds each, in virtual time. The figure is the time until the last change of membership, as mean and maximum.
Afterwards no gap between commits reached 50 ms for 10 s. The simulator models loss as TCP's retransmission delays.

| Nodes | Follower, ms | Leader, ms |
|---|---|---|
| 3 | 300, 400 | 1,067, 3,600 |
| 8 | 383, 1,100 | 850, 2,800 |

With real processes and the first version, a leader stepped down about 3 s after its syncs began to take 500 ms.

## Wrong guesses

| First version | What happened |
|---|---|
| A stall ends when both directions are on time | At 30% loss they rarely are. Three nodes took over 6 s to settle |
| Only time in which the leader runs counts | A slow disk stops the leader's consensus loop, so it saw no stall |
| The leader announces that it steps down, and the others elect | Its queued requests followed the announcement, ended the election, and it won again. Voters now raise their term |
| A successor may step down once any link has been stable | 10% loss on all links changed the leader 8 times in a minute. Most links must be stable now |
| Subtracting the sender's pauses separates CPU from network | With three nodes on two cores, leaders stepped down without a fault, and each fence restarted a recomputation. A node whose main loop pauses is now exempt |
| Two seconds without a stall prove a link | At 10% loss a node was fenced again 2 to 3 s after its return. The time now doubles, twice |
| Three stalls justify a fence, and a leader that steps down is fenced | Run 10 had 11 step-downs and 22 such fences, several of healthy nodes, and each cost a recomputation. A step-down now fences nobody, and a fence needs ten stalls |
| A node may register as soon as a heartbeat arrives | That heartbeat often ends a stall, so a lossy node returned, and three nodes took 6.2 s to settle. The link must now work for two timeouts first |

Not covered: loss between two nodes of which neither leads, and a node that has both loss and too little CPU time.
