# Two old disks among five voters

**Problem.** Five nodes promise to lose nothing with any two disks lost, and to resume with four voters. An old disk is a lost one that nobody can recognize.
A commit is on three voters. If one of them is silent and two return with old disks, the four that answer all lack it. An [independent test](bugs/two-old-disks-lose-acknowledged-events.md) lost 3 to 9 acknowledged events that way.

## No rule can keep both promises

These two histories give the four answering nodes the same disks:

1. Nodes 3 and 4 stop at 12:00. Nodes 0, 1 and 2 stop at 12:01. Node 0 never returns.
2. As before, but nodes 0, 1 and 2 run until 12:02. Nodes 1 and 2 return with copies from 12:01, and node 0 returns tomorrow.

The first must resume, and the second must wait. The same holds if all five stop at 12:00 in the first history, and the copies of the second are from 12:00. So every set of four replies could lack a commit, and a rule can only choose how much coincidence a loss needs.

| Option | A loss needs | Cost |
|---|---|---|
| Resume with any four (0.7.0) | Two old disks, and two voters that lag at all | None |
| Wait a bounded time for the fifth | The same, and a fifth node that is slower than the bound | That time after each power loss that destroys a node |
| Always wait for the fifth | Nothing can lose a commit | Every power loss that destroys a node needs a forced recovery, with a new cluster id and a gap in all offsets |
| Commit on four of five | The same | No service with two nodes down |
| Excuse a lagging log if the best one shows that its node was down | History 2 above, which is an ordinary rollback during an outage of one zone | None. Dropped for that loss; it also needs the whole best log on each node |
| **Resume if three logs end within 16 entries of the best, and otherwise wait** | A copy that is as old, within 16 entries, as an intact voter's lag | History 1 waits for node 0 or for `--force-recovery`, which then loses nothing |

A restart of all five is as fast as before, and so is a power loss of a healthy cluster that destroys one node. A staggered stop that also destroys one of the last three nodes now needs the operator, and `/readyz` says so.

The 16 entries are about 130 ms under load. The leader is at most 3 ahead of its quorum, but a follower outside the quorum can be further behind, and a smaller bound would make ordinary power losses wait.
An idle cluster needs several seconds for 16 entries. A bound in milliseconds would be better there, but a log's summary has no time, and a node that compares logs knows no feature level at which it could send one.

One test had to change. It demanded that four nodes resume although one of them had an old disk and another had been down for 4 s, which is history 2 with one copy fewer. It now starts the fifth node in that case alone.

## The remaining case is reported

A node that resumes while a voter is silent stores the end of the best log under that voter's id. When the voter returns, it compares that with the log that it had without a leader.
No disk stores the commit index. But a log has at most 5 uncommitted entries, so a longer tail proves a lost commit. The status then lists it permanently as `lost_commits`, with the time for which input must be sent again.
A loss of 5 entries or fewer cannot be told from an ordinary tail, and a fifth voter that never returns reports nothing.

Both parts use only messages and commands of feature level 1.
