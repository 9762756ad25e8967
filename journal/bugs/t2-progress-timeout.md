# T2: the simulator's progress timeout had been loosened

**Found by** a review of changed tests. After one refusal by the key limit, each acknowledgement restarted the 40 s.

**A flat 40 s is wrong.** With a limit of 8 keys, a correct cluster may admit one batch per 10 s window. Seed 510001299 is key-limited and needs 41.9 s.

**Replacement.** The 40 s never restart. `KeyLimitTimer` excludes only the time from a refusal to the end of a long window whose acknowledged events exceed the limit,
and only if the next window admits a batch.

`RegressionTest` also runs each seed without the faults that were added after it. Their times still depend on the code.

**Cap.** The exclusion had no limit, and now has 60 s. In 3,000 seeds from 730000000 none failed, and the longest exclusion was 30.0 s.
