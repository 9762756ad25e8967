# The workers of a dead launcher ran no join, and were kept

Found by an independent test of the workers. After a SIGKILL and restart of the launcher in a burst, windows were 11 to 26 s late.

Nothing updated the old workers' mirrors, so they returned every task. They counted as usable whenever a deferral expired, so their cold replacements were retired first. Only a quarter of them were replaced, and their idle time kept the backlog from launching any.

A process whose launcher has ended now loads its own mirrors. The router no longer depends on that: a worker is no capacity from its fifth deferral in a row until it completes a task of that plan, and neither is one whose plan has failed to load.
All such workers are replaced if others can run tasks, by another launcher if possible. One whose mirror has gone stale is retired. One that never had it is kept until it is not needed, because on a platform it may be loading for longer than any timeout.

Tests: `IncapableWorkerTest`, `WorkerProcessTest.loadsItsOwnMirrorsAfterTheEndOfItsLauncher` and `BurstFunctionIT`.
