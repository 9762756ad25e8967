# T3: two tests of packet loss passed only in some schedules

**Found** when other changes moved the simulator's random numbers. Both tests are unchanged.

**`DelayTest.delayIsNormalSoonAfterTheLeaderIsDegraded`** saw a window of over 200 ms in 1 of 16 seeds. A leader with 3% loss gave up its leadership, but kept its key groups.
The leader now adds a retransmission timeout to the round trip of a voter whose link alone loses packets, so that voter loses its work. The worst window after 2 s was then 50 ms in 8 seeds.
A first attempt did so for every node, and the work never returned: the rate is sampled from Raft messages, which only voters get. The rate now also saturates at 4%, so that it falls in time.

**`SlowNodeTest.lossOnEveryLinkCausesNoSeriesOfElections`** saw more than 6 leaders in 5 of 24 seeds. The first guess was the election timeout, and a longer memory for it did not help.
Of 115 handovers, 104 took the loss for a partition. A partition must now last longer for each recent leader. The median fell from 5 to 3, but 2 of 24 seeds still have 7.

**Cost.** After several recent leaders, a real partial partition is relayed for longer before the leader hands over.

**A second pass.** In 40 seeds, 7 had more than 6 changes, and 65 of 89 handovers still took the loss for a partition. While most of its links lose packets, the leader now takes only a round trip of 3 s for a partition.
In 60 seeds no handover had that cause, and 2 had more than 6 changes. Most of those changes were no elections: three retransmissions in a row stall the observer's feed for 1.4 s, so that it briefly knows no leader.
Voters must still report the strict count: in a first version, a lossy follower seemed to reach more nodes than the leader, and took over.
With loss on most links, a real partial partition is relayed for 2.5 s longer.

**A third pass changed nothing.** Of seeds 0 to 59, two count 8 changes. One had no new term, and the other had two. The rest were gaps of over a second in the observer's feed, each counted twice.
Three retransmissions in a row cause such a gap at 10% loss, so the system is not at fault. The test is unchanged.

**`FailoverTest`** had been reported to fail in 2 of 1,000 runs with other seeds. In 4,200 runs with the seeds 100 to 449, three failed. All cut the leader's incoming links, and missed a bound narrowly: the work moved after 602 and 608 ms instead of under 600,
and commits paused for 361 ms instead of under 360. Every other assertion held. So the bounds lie just inside the tail of the failover time, and we changed neither them nor the timeouts.
