# `dead-letters:TABLE` showed values of joined tables

**Found by** an independent test of the clients. A user with the right for `clicks` read a card number of `purchases` in the payload of a joined row, and a phone number of a keyed table in a reason.

**Cause.** A view's dead letters are published with those of its first table, and only that name was checked.

**Fix.** At feature level 2, each chunk of dead letters records the other tables of the view's version that produced it, in snapshots and archives too. A reader needs the right for all of them, and other chunks are gaps, over HTTP and Kafka alike.
Retention records its deletions by the same names, or a limited consumer would be reset for rows that it may not read.
Checking the present catalog instead would leak again once the view is replaced or dropped, and removing the values from the rows would leave nothing to repair them from.

**Test.** `JoinedDeadLettersIT`, `DeletedRowsTest`.

**Cost.** One byte per result chunk. A limited user sees no dead letter of such a view, even one that quotes only its own table. Those from before `spillway upgrade` stay readable until they expire.
