# N8 and V1: key filters match the wrong values

**Found by** the independent client tester (N8): after `product_id` became a `STRING`, `key.product_id=42` matched no row on the other side of the change.
The dashboard's test in Chromium (V1) showed that no filter could tell NULL from `"null"`.

**Cause.** The text was read once, with the column's newest type, and had no quoting.

**Fix.** `key.` matches every value that its text can be read as. `key_json.` takes a JSON scalar and matches only that; quotes in `key.` would have changed the meaning of existing filters.
An open stream parses its query again after a replacement, and ends with an error if the query is now invalid. It used to go silent.

**Tests.** `WindowQueryTest.textMatchesEveryReadingAndJsonOnlyOne` and `EventStreamTest.filterFollowsAChangeOfTypeAndEndsTheStreamWithoutItsColumn`.

**Cost.** Such a stream ends when the node learns of the change, which can be before the last window of the old definition.
