# A slow initializer started an endless cycle of replacements

Found by an independent test of the workers. A UDF loaded its model for 6 s. After one worker of a warm pool was killed, windows were 3 to 6 s late for the rest of the run, with 32 launches.

The replacement held a real task, which was never copied, because its call was slow. The 6 s then became the cost of a record and the worker's speed, so more workers were launched and this one was retired.

The first slow call of a plan on an executor now counts as its initialization (`UdfHistory`): an executor that has run the UDF repeats the task, and the time is no measurement. Only a slow call that repeats there, or is not the first, marks the plan as slow.
An executor that sees a static initializer reports no cost at all. A cancelled job no longer ends an executor that initializes, because its successor would start again.

Initializing the classes before `PlanReady` was rejected. It misses a holder class and a model that the first call loads, and needs a new message to show progress. The rule above needs none, so it applies at feature level 1.

Tests: `SlowInitializerTest`, `WorkerProcessTest` and `BurstFunctionIT`. A record that really hangs on a worker now occupies one more executor, once.
