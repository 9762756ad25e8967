# A UDF's exception counts only in a process of its own

Workers share a JVM unless a list of process-wide calls says otherwise ([worker threads](worker-threads.md)). Two bugs showed that the list cannot be complete: [a zip file system](bugs/shared-process-dead-letters-valid-events.md) and [shutdown hooks](bugs/exit-dead-letters-other-workers.md).
So an exception in a shared process must not be final.

| Option | Judgement |
|---|---|
| Extend the list | The next omission loses events again |
| Repeat the call while the other workers wait | A resource that another worker keeps open fails it again |
| Send the partial, and confirm only its failed records on a resident executor | Keeps sharing for a UDF that throws all the time. But the router must hold partials and compare dead letters, the protocol changes, and at a high rate of failures the residents still need the fallback below. Not built |
| End the process, as for a listed call | One invalid event would cost up to eight workers. Not built |
| **End the worker, repeat its task on a resident executor, and stop sharing if that recurs** | Chosen. It uses the existing report of a failure of the executor's state, so it also works with nodes of 0.7.0 |

The worker is not reused, because its static fields may hold the effect of the conflict. Sharing stops for as long as the jars are deployed, since a timeout would repeat the failed onset in each burst.
The launcher does not learn whether a failure repeated, so a UDF that often throws for invalid events also gets a process per worker.

A conflict that changes a result without an exception is still not detected.
