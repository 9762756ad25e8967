# F3: functions with NULL, invalid or out-of-range arguments

**Found by** the independent SQL tester. `ARRAY_CONTAINS` was NULL for a NULL value and failed for a wider one, `TO_TIMESTAMP_LTZ` gave the year 58993,
`DATE_FORMAT` failed on invalid text, `REGEXP_REPLACE` inserted `null` and split characters, and `UNNEST` counted a duplicate map key twice.

**Cause.** The first three converted their argument with a plain `CAST`. RE2/J prints an unmatched named group as `null`, and resumes inside a surrogate pair after an empty match.
`UNNEST` and `CARDINALITY` iterated over the JSON text.

**Fix.** The conversions yield NULL or are gone, also in stored plans. `RegexReplacement` expands replacements for both search engines, and `CollectionCursor` skips overridden keys.
Two leads were real too: `TO_TIMESTAMP('2027-1-9')` now parses, and a number or string as the sort key of `OVER` is refused, because it ranked by a constant.

**Test.** `ScalarExpressionTest`, `InputTest.lastDuplicateKeyOfAMapWins` and `RefusalTest`. `DuckDbComparisonTest` now puts a NULL constant at any operand, and extreme integers at positions and lengths.

**Cost.** `UNNEST` and `CARDINALITY` of a map scan it once more and sort its keys' hashes. In a stored plan, epoch seconds above 9×10¹⁵ remain a dead letter instead of NULL.
