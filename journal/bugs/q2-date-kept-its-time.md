# Q2: DATE kept the time of day

`DATE` was another name of `TIMESTAMP`. A column with `2027-03-01` and `2027-03-01T08:15:00` had two groups for one day, and a cast to a string ended in `00:00:00.000`.

**Fix.** `DATE` is a type, stored as the milliseconds of its start in UTC. Storing days would need a conversion before each comparison with a timestamp, and saves nothing in a `long`.

**Text with an offset.** `2027-03-01T00:00:00+01:00` is how many serializers write a local date. Its day in UTC is February 28, so we take the day as written. DuckDB does the same.

**Stored plans** keep their `TIMESTAMP`, because a subscriber's format must not change at an upgrade.

**Test.** `TimeInputTest`, `ScalarExpressionTest`, and the type `C` of `DuckDbComparisonTest`.
