# N307: restored nodes resumed their copy beside a forced recovery

**Found** by the independent tester of the last changes, after another tester had seen one node stay unready. A copy of two nodes was restored among five, and a recovery was forced on a later node, as `/readyz` advises.
The two restored nodes were then started together. They resumed the copy, the other later nodes joined it, and the recovered node stopped serving.

**Cause.** A node does not resume if it has heard of a successor of its branch. The two answered each other about 100 ms before the first announcement of the recovered node arrived.

**Fix.** A starting node listens for 750 ms, three rounds of announcements, before it resumes.

**Cost and limit.** A restart of the whole cluster takes up to 750 ms longer. Restored nodes that cannot hear the recovered cluster in that time still resume, as any cut-off majority does. That is part of N205's known issue.

**Test.** `RestoreTest.restoredNodesThatStartAfterAForcedRecoveryDoNotResumeTheCopy`, which served the copy without the fix.
