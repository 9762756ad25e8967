# Ordinary JSON, and views that do not affect each other

## Problem

Of 34 cases taken from public bug reports, 28 failed. Quoted amounts were dead letters. `DECIMAL` summed 19.99 + 0.49 + 0.49
to 20. `productId` and envelopes read as NULL. A wrong type in a column of one view removed the record from all views.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a wrong type fails | In the column's vector, as any failed expression does | Rejecting the record for each view that names the column: `FILTER` and `WHERE` could not guard it |
| Shared key indexes, now that any aggregate of a column can fail | Each view keeps a bit set of groups without a row; clean input only tests that it is empty | No sharing for such views, which is nearly all of them. The bit set also lets views with fallible calls share |
| Member case | The exact name wins in any order | The last member wins: feeds that have both `p` and `P` would have changed their results |
| Epoch unit | By digit count, with a gap between the units | The column's precision: seconds in `TIMESTAMP(3)` would silently be January 1970 |
| `DECIMAL` | `DECIMAL(38, 18)`; `DECIMAL(p)` is refused | Flink's `(10, 0)` rounds amounts |
| Collections | JSON text, converted on access | Nested vectors: a second decoder and a second set of null rules |
| `UNNEST` and memory | A group per two bytes of input, and a limit on repeated strings | A limit on elements per record: every record would reserve that many groups |
| Several events in one Kafka record | A dead letter that says so | Counting them: every table would need the reservation of `UNNEST` |
| Kafka key | An object of the selected group keys, or null | All group keys: a view that selects `MD5(email)` would reveal `email` |

## SQL text that stopped a node

RE2/J 1.9 fixes the endless case folding and caps nested repetitions at 500,000 instructions. About 80 generated statements then showed more:

| Input | Effect | Fix |
|---|---|---|
| `(){1000}(){660}`, under 5,000 instructions | Stack overflow in the matcher | 2,500 instructions, which pass on a 700 KiB stack, interpreted or compiled |
| 1,300 ranges under `(?i)` | 1.6 s to plan, and compiled again for each window | A wide range counts as 100 instructions |
| A binary literal of 800,000 digits | Over 13 s in the parser | Refused as a token |
| 9,000 `.member` after an index | Stack overflow while printing the syntax tree | Not printed; any overflow in the planner is a refusal |
| `LTRIM`, `POSITION` and regular expressions on padded strings | 12 s or more for one row, which a node's warm-up evaluates | A limit on each search: under 3 s |

Wrong guess: that Calcite's lookahead is exponential in nesting. No construct took 40 ms at 60 levels.

## The cost for clean events

`ExecutorBenchmark.execute`, in ns per event: three alternating runs of one JVM each, on a machine with other load.

| Scenario | First release | With these changes, and all others since |
|---|---|---|
| `COUNTS` | 565, 727, 645 | 630, 600, 589 |
| `NESTED` | 614, 458, 628 | 657, 652, 648 |
| `SHUFFLED` | 1,361, 1,138, 1,422 | 1,162, 1,415, 1,390 |

The errors within a run were up to 25%, so only a large change would show. `NESTED` was slower in all three runs, by 3 to 7% in two of them.
