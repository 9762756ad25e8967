# N364: a poison mark of a function's old version applied to the corrected one

**Found.** By the independent core tester. A view with the corrected function made a dead letter of a record, with a reason that only the old version could cause.

**Cause.** The id of a call hashed the function's name and arguments, but not its class, method or jars.

**Fix.** It hashes the whole definition.

**Test.** `WorkerProcessTest.twoVersionsOfAFunctionHaveDifferentCallIds`. The tester's script counts 121 of 121.

**Cost.** In a window that is open across the upgrade, an earlier mark applies only to the view that it names. Each other view with that call finds the record again.
