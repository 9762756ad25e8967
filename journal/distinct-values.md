# Distinct values and percentiles

## The problem

`COUNT(DISTINCT)` and `PERCENTILE` need every different value of a group. One group can have 100 million, and a sliding window must add and remove a step at the cost of that step.
