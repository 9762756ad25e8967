# Workers that shared a JVM made valid events dead letters

Found by an independent test of the workers. A UDF opened its jar with `FileSystems.newFileSystem`, whose registry is process-wide. In each burst, 246 to 756 of 34,000 events became dead letters with `FileSystemAlreadyExistsException`.

The list in `ProcessStateUse` lacked that call, and a worker's exception was final. No such list can be complete, so it was not extended.
A call that throws in a shared process now ends its worker without a result, and a resident executor repeats the task. After three such failures in 10 s, the launcher gives each worker a process. See [the design](../confirmed-failures.md).

Tests: `SharedProcessTest` and `BurstFunctionIT`. The cost is in the design.
