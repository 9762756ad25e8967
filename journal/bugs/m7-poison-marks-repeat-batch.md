# M7: poison marks in a large batch halted nodes

**Found.** By the independent history tester. With about 45 marks in one batch of 16 MB, a restarted node halted at each start.

**Cause.** Each mark cut the task into further ranges, and the message held the whole batch for each range, which passed its limit of 1 GiB.

**Fix.** Consecutive ranges share one buffer. It is sent once and decompressed once.

**Test.** `PoisonTest.aTaskCarriesABatchOnceHoweverManyMarksItHas`. A directory on which a2f426a had exited 15 times in 60 s published 50 events and 50 dead
letters, at 768 MiB.

**Cost.** Worker protocol 3.
