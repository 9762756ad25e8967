# The scope of a poison mark

## Problem

A mark made its record a dead letter of the table, so one view's UDF changed the rows of the others. Once late scans were separated, it
was worse: the cheap scan, which reports the table's dead letters, finished before the mark existed. The UDF's view then skipped the record,
and no dead letter appeared. `PoisonRecordIT` failed in 3 of its 4 cases.

## Options

| Option | Outcome |
|---|---|
| Skip the record in every view that calls any UDF | Not built. It needs no new format, but a second UDF view would count the record or not, depending on which scan ran first |
| Store the views in the mark | Chosen. Each view reports its own dead letter, as for an exception |

A job whose views make different calls gets no mark; its lost executors separate it first. A record that still ends executors after its mark
gets a second one for the whole table, because the cause is then outside those views. Marks of entry version 3 keep applying to the table.

A mark for the whole table first made one dead letter of the table, which had the original problem again: a separated scan does not report the table's
dead letters, and no digest covers them. Each view that skips such a record now reports it.

Views with the same filter and keys share a key index, which a marked view at first skipped too. Its neighbor then counted the record under the key of an
earlier one, or the marked view got a row without events. A marked view now adds the key as an empty group if an unmarked view needs it.
