# Lost requests cannot be sent again to an old backup

**Found by** an independent test of the operator's tools. After the restore of a backup that was 25 hours old, a lost request with a UUIDv7 key got `key_expired`.

**Cause.** Every unknown UUIDv7 of over 24 hours was refused. But keys do not age during an outage, so the table had forgotten none.

**Fix.** That rule is deleted. The other one, which refuses keys up to the last use of a forgotten one, already covers every key that can be a retry.

**Test.** `IdempotencyKeyTest.acceptsAnOldUuidAfterARestoreUnlessTheTableHasForgottenALaterKey`.

**Cost.** Feature level 2.
