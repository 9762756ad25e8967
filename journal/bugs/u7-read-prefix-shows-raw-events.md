# U7: a read right with a prefix showed raw events

**Cause.** Tables and views share one namespace, and `read:NAME` meant results for a view but dead letters for a table. The documented `read:seller_*` matched the table `seller_orders`.

**Fix.** Dead letters need the right `dead-letters`, over HTTP and Kafka. `User.canReadRows` selects the rows for both. The unlimited `read` still includes it, because that is its documented meaning and no name can match by accident.

**Test.** `LimitedRightsIT.readRightWhosePrefixMatchesATableShowsNoDeadLetters`.
