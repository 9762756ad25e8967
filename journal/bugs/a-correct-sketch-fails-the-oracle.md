# A correct sketch failed the load's oracle

A `sellers` run failed with `viewer_count=12, expected 14`, directly after a change to the sketch. The oracle allowed 5% and one more.

Two values that select the same one of 16,384 registers count once. The earlier code gave 12 or less for 14 random values in 22 of 2 million groups, and left the tolerance at some count up to 45 in 124 of them.
All 2,000 shows pass through such counts in a run's first seconds, so up to a tenth of correct runs failed. Old and new code gave the same bytes for 80 steps of `show_audience`.

An estimate that is too low may now be lower by a quarter of the count, and at most by two more. None of the 2 million groups exceeds that. The limit for high estimates is unchanged.
