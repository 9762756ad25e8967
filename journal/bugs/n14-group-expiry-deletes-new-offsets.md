# N14: the expiry of groups deletes a new commit

**Found by** the independent core tester. Of 2,000 commits during the periodic scan, 6 and 24 were acknowledged and lost.

**Cause.** The scan judged a group's age on one read, and deleted whatever a second read found.

**Fix.** It deletes the keys of the read that it judged, and only if no request has used the group since that read began. The epoch fence of C1 excludes other nodes' writes.

**Test.** `GroupStateTest.expiryKeepsACommitThatArrivesDuringItsScan` failed without the check.

**Cost.** None.
