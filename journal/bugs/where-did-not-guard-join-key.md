# A WHERE did not guard the key of a lookup join

`JOIN p ... ON p.id = CAST(s AS INT) WHERE kind = 'order'` made a dead letter of each other kind of event whose `s` was no number. The join's condition came first in the view's filter.

**Moving the WHERE first** swaps the fault: the join can be the guard of a later condition. After the aggregate the planner did move it, and so omitted groups that the join would have excluded.

**Fix.** `JoinGuards` puts a copy of each such condition before the join, which passes a row on if it fails. Equal calls are evaluated once. Excluded rows also skip the lookup.

**Test.** `LookupJoinTest.joinAndWhereGuardEachOther`.
