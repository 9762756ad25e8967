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

The worker is not reused, because its static fields may hold the effect of the conflict. The launcher does not learn whether a failure repeated, so a UDF that often throws for invalid events also gets a process per worker.
A conflict that changes a result without an exception is still not detected.

## Cost

`benchmarks/run --warm-up 12 --lead 4 --hold 10 --tail 1` on an otherwise idle 32-core virtual machine, alternately before and after all fixes of the workers, three times each. Its host was busy in the third pair.

| Workload | Figure | Before | After |
|---|---|---|---|
| `fraud`, in which no call throws | Worst window of the burst, ms | 306 / 121 / 1,747 | 161 / 94 / 364 |
| | Workers' CPU-seconds per million events | 21.3 / 22.1 / 27.9 | 20.8 / 21.1 / 22.6 |
| The same, with a view whose UDF throws for 1 in 1,000 events | Worst window of the burst, ms | 271 / 190 / 425 | 252 / 950 / 861 |
| | CPU-seconds of the workers' tasks | 151 / 146 / 171 | 144 / 180 / 158 |

The main job pays nothing that these runs can show. With the throwing UDF, the first version missed the target twice. In those two runs, the launcher first learned of the failures at the onset, so all workers started twice. In the other, workers had run during the warm-up.
I had guessed that one failed onset per jar was negligible.

So from feature level 2, every executor reports a task in which a call has thrown, and the routers pass that on to the launchers, which then know from the normal load. That also allows a timeout of 10 minutes, where the first version had stopped sharing for good.
This second version was not timed.
