# P3: panes lag behind the other views

**Open.** With its original faults, seed 70061268 violates `KeptProgress`: a view of 2 s had not committed a second of input when 4 later seconds of the other views were published.
It failed on two schedules and passed on the others that we ran, so the cause is older than the commit that exposed it.

In the first failure, the leader changed repeatedly without a fault of its own, with timeouts of 60 ms. The second failure was not traced, and the cause of the lag is unknown.
The test is marked as expected to fail. If a new schedule makes it pass, that is no fix: search the neighboring seeds first.
