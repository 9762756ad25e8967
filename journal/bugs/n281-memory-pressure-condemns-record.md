# N281: memory pressure on the host made a valid record a dead letter

**Found.** By the developer of the workers, in a review of the unreleased fix of N46.

**Cause.** An executor reported a suspected record once its call had taken 256 MiB and less than an eighth of that was available. Other processes determine what is available, and their pressure also causes the kills that make a record suspected.

**Fix.** The rule is removed. A lack of memory outside the heap is no evidence, as in 0.4.0.

**Test.** No code remains to test. On a real node with a `/proc/meminfo` that showed 20 MiB, a valid record that takes 400 MiB became a dead letter after three kills. Without the rule it was counted.

**Rejected.** A bound relative to the host's total memory narrows the case, but a valid call above it would still fail only because of an earlier kill.

**Cost.** A record that exhausts the host's memory stalls its view: N46.
