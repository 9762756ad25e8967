# U8: the unit of an epoch number was guessed

1970-03-01 in milliseconds was published as the year 2131, without a dead letter.

**Cause.** The number of digits gave the unit for any time from 1973 to 2286, which covers two thirds of all lengths. The end of the year 9999 already needed an exception.

**Fix.** A table declares `'timestamp-unit'`. Without it only the years 2000 to 2099 are accepted, and the exception is deleted. The unit is part of the table's definition (plan format 4), so a change switches at a window boundary.

**Rejected.** A unit in the column's type would make equal timestamps differ in type throughout the planner. A unit per column is not needed, because `TO_TIMESTAMP_LTZ` converts any `BIGINT`.

**Limit.** Without the option, a time whose number is also in those years in a larger unit cannot be detected: 37 days of 1970 in milliseconds.

**Test.** `TimeInputTest`.
