# Scripts that are written for Flink

A script in the style of Nexmark has dozens of unsupported forms, and each deployment reported one of them.

## All errors at once

| Option | Result |
|---|---|
| One error per statement | Most tables fail, for their connector, so none of their views is checked |
| Recover inside expressions, with an error type | Every type rule would have to know that type |
| **Recover per statement, column, option, clause and select item** | A table is defined without its refused parts. An error that names a failed definition is omitted |

Flink's parser ends at its first error, so it runs again on the statements before and after it, at most 100 times. The readers of a failed view are not checked until it is fixed.

A form is ignored only if it cannot change a row. So `'connector' = 'kafka'` is refused: the user would expect events from another broker, and get none.
`SET` has a list of ignored settings, because some others change casts or the time zone. `NOT NULL` is not enforced, so that no event becomes a dead letter for it.

## Time functions

Flink uses `DateTimeFormatter` for some functions and a lenient `SimpleDateFormat` for others. The same pattern differs between them (`u` is the year in one and the weekday in the other), so both are used here.
126,000 results for random times, 7 patterns, 6 zones and corrupted text were compared with `DateTimeUtils` of Flink 2.2.1. 33 differed, all of `TO_TIMESTAMP`.
Each one that was inspected had a time such as `30:37:48`, which Flink's fallback carries into the next day, and which is NULL here.

The other differences are deliberate:

- An unknown zone fails. In Flink it is UTC, so a misspelled name gives wrong rows.
- A year of two digits is from 1950 to 2049. Flink's range moves with the clock, and a retried task must give the same result.
- `TIMESTAMPDIFF(MONTH, a, b)` is the negation of the reverse call. By its source, Flink counts one month too many backwards if the days of the month are equal and the time of `b` is earlier.
- `CEIL` to a week or more is refused. By its source, Flink ignores the time of day there, and can return a time before its argument.

Zone rules come from each process's JDK. Two JDKs with different rules can differ for times whose rule has changed; the first result that commits counts.
