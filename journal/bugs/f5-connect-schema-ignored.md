# F5: a Connect record's schema was ignored

**Found by** the independent input tester. 9999-12-31 in milliseconds read as 1978, the base64 decimal `+999` (-2704.67) as 999, and the text `"2026010912"` as 2034.

**Cause.** The payload was decoded alone, so the unit came from the number of digits, and base64 text that looked like a number was one.

**Fix.** `ConnectSchema` rewrites those values as plain JSON for numeric and `TIMESTAMP` columns, also in nested types and in Debezium's `after`. A time of day or plain bytes fail the column.

**Test.** `EnvelopeTest.connectSchemaGivesTheMeaningOfAValue` and `ambiguousValueIsADeadLetter`.

**Cost.** Each Connect record's schema is read. This was not timed.

**The ambiguous text.** `"2026010912"` is both a valid hour and valid epoch seconds, and one record cannot tell which. It is now a dead letter that names both remedies, because either guess is silently wrong for somebody.
A feed of compact hours fails at its first record, so it is noticed. The price is that 0.9% of the quoted epoch seconds from May 2033 to December 2034 are dead letters too. Unquoted numbers stay epochs.
The rule covers the years 2000 to 2049 only; from 1900 it would already hit quoted epochs of 2030.
