# Static executor pools, and views that wait

**Problem.** An executor's failure had to be blamed on a record or on the process, and the code guessed. It matched the text of exceptions, watched missing files, started probe JVMs,
and separated classes and then methods for ten minutes after a full heap. Each counterexample added a rule, and five bugs stayed open: valid records became dead letters after a
[failed initializer](bugs/n286-failed-initializer.md), a [JNI conflict](bugs/n362-replaced-jni-udf.md) or a [shared heap](bugs/n363-models-exceed-resident-heap.md),
a [ninth table](bugs/m10-udf-warm-up-delays-other-tables.md) shared an executor, and a [record that kills its executor](bugs/n46-halt-with-signal-code-stalls-table.md) made its table refuse input.

The guesses existed because waiting was expensive: a stalled view made its table refuse input after 30 s, and only `DROP VIEW` ended it. So the first step was to make waiting cheap.

## The contract

| Question | Chosen | Rejected |
|---|---|---|
| Which failures are the record's? | A thrown exception, or the end of three executors that have run nothing else | Evidence from any executor: an earlier call may have kept a lock or filled the heap |
| Which are the process's? | A `LinkageError`, a `<clinit>` frame on the failing stack, or a heap that is over half full after the call and a collection | Measuring the heap before the call, which misses a model in a holder class. The chosen rule errs towards waiting: a record that fills a static list waits too |
| Which UDFs share a process? | Those of one table and set of jars, from deployment on | A process per class, which multiplies the scans and JVMs of the common case. Separation after a failure, which needed the guesses |
| How many pools? | 16 by default, checked when a script is applied. The router has no limit, so stored catalogs keep working | Sharing beyond eight, which was M10 |

The JVM records only 32 frames of an `OutOfMemoryError`, which can hide the initializer. The executor therefore runs a suspect once more: a failed class then gives `NoClassDefFoundError`.

A model that a call loads lazily, and that never fits, ends three fresh executors with each record. Nothing tells it from a record that needs too much, so the manual asks for static initializers.

## Waiting

- The router runs only the failing record, with a pause of a quarter of the stall's age and at most 5 s. Unexplained kills get no pause for a minute, because most come from outside.
- The sequencer derives the waiting views from the nodes' reports. They stay so until they have caught up, or the end of a long wait would cause a refusal for its delay.
- Nodes open no job for such a view's new input, and merge only its oldest 3 s. Otherwise jobs and merges grow by three a second, and each dispatch and poll walks them all.
- The index of the waiting input is in the replicated state, so a disk bound alone would let it fill the heap. It has a second bound. Moving it into archive chunks, as for results, would remove that.

**A replaced function.** Waiting windows are bound to the old version. Substituting the function in the router was rejected: two copies of a unit could use different versions,
and with a UDF in `GROUP BY` a record could count twice. The sequencer rebinds the windows instead, and starts a new generation, which discards all earlier contributions.

## Measurements

Three nodes on one busy machine got 2,100 events/s over HTTP, while the initializer of two views failed for ten minutes.

| | |
|---|---|
| Result | All 1,286,800 events were counted in all four views, with no dead letter and no refusal. Release 0.6.0 made 1,333 dead letters in a wait of 5 s at a lower rate |
| The table's plain view | One window was later than 300 ms, the first |
| A node after 8 minutes | 32 jobs and 15 merges, and an index of 160,000 chunks at about 850 bytes each. Its main loop went from 19% of a core at 3 minutes to 26% |
| Catching up | About 35 s |

With the `fraud` workload at 80,000 events/s, the first worker connected 1.3 to 1.5 s after the start of a ramp of 2 s, against 1.6 s for 0.6.0. The machine was too busy to compare delays.

## Failed attempts

- The pieces of a failed task ran on while a suspect waited for its fresh executor. A valid UDF of 7 s then cost 8 executors instead of 4, and records that all kill their executor never reached three attempts. Pieces now wait for the first suspect.

## Cost

Each marked record costs one more executor. A replaced function starts new executors, also in a burst. With several pools, nodes borrow no workers for UDFs.
Two models of one jar that fit only one at a time now cost an executor every few seconds, where they were separated. In one run such a view fell 55 s behind,
without a dead letter, in stalls that were too short to be reported. Three in a row now are.
