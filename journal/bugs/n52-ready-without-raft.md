# N52: a node stayed ready after its Raft had stopped

**Found by** an independent tester, as a lead. A voter whose disk refused writes answered `/readyz` with 200, so an operator could stop the next node and lose the majority.

**Cause.** The vote was checked only until the node was first ready.

**Fix.** That check applies again once a voter's replica has stopped, or its thread has been blocked for 10 s. It ends when the node votes again, or another has taken its vote.

**Failed attempt.** With only that, the test still lost its majority. The node ran its new id while the last feed message still showed the old id's vote. It now also needs the vote in its own log.

**Tests.** `nodeIsNotReadyWhileItsRaftHasStopped` and `nodeIsNotReadyWhileItsRaftIsBlocked` in `VoterChangeTest`.

**Cost.** A load balancer avoids such a node although it could serve. A voter is ready up to 50 ms later.
