# With several costly views, the scaler retired the workers that the burst needed

Found by an independent test of the workers. Four views called one UDF each. The onset separated their scans, the demand fell from 7 to 1.8 cores, and 3 of 16 workers remained. Windows were 12 to 16 s late, with refusals.

A table's cost per record was the maximum over its plans, although each separated scan reads every record. It is now their recent work divided by the table's recent records, which is also right while one plan replaces another. The estimate for refusals uses the same figure.
A new scan's first estimate is its share of the views with UDFs, or the sum would start too high.

The backlog could not correct the error, because it at most doubled the estimate. `BacklogTrend` now adds half of the workers whenever a backlog has grown for 1.5 s beside warm, busy workers, without any estimate.

Tests: `SeparateScansTest`, with up to ten scans and four pools, and with an estimate that is ten times too low.
