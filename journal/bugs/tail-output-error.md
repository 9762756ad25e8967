# `spillway tail` exited with 0 on a full disk

**Found by** an independent test of the clients. It printed no message either.

**Cause.** A `PrintWriter` discards exceptions, and `tail` took each for a closed pipe. `row`, `status` and `explain` did not look at all.

**Fix.** `StandardOutput` keeps the failure. These four commands exit with 2 unless the output is a pipe or a socket. A command that has changed something still exits with 0, because a script would repeat the change.

**Test.** `ClientCommandsIT.fullDiskFailsACommandButAClosedPipeDoesNot`.

**Cost.** None.
