# N5: a minority of wrong clocks moves the cluster's time

**Found by** the independent core tester. A first seed whose clock was an hour ahead misdated a new cluster for ten hours. So did three wrong clocks of eight after an election.

**Cause.** A leader needed the clocks of a majority of the voters, and the founder is the only voter at first. It waited for more clocks only if the known ones disagreed with each other.

**Fix.** Before the cluster exists, the majority is that of the seeds. A leader takes a time that only a minority of the nodes confirms at once only if it continues the previous
leader's time. Otherwise it waits up to 500 ms for more clocks.

**Test.** All five cases of `ClusterTimeTest` failed before.

**Cost.** Up to 500 ms at a restart in which at most half of the nodes run.
