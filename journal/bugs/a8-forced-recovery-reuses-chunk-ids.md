# A8: a forced recovery reused chunk ids

**Found by** the independent storage tester. A node restarted while another was down, and recovery was later forced from the one that had been down.
New chunks got the ids of lost ones, and a survivor confirmed copies that it did not write.

**Cause.** A chunk id contains its node's incarnation, and the recovered log did not know the incarnations of the lost commits.

**Fix.** The recovery appends a command that skips 10,000 incarnations and 100,000 membership epochs, in the same write that makes the node the only voter.
Kafka clients ignore a lower epoch, and so does the cluster file. Independently, a copy is now confirmed only if it has the expected checksum.

**Test.** `ForcedRecoveryTest.incarnationsAndEpochsOfLostCommitsAreNotUsedAgain`.

**Cost.** A cluster's 16 million incarnations allow about 1,600 forced recoveries.
