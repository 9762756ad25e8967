# N365: a damaged codec library crashed each new executor

**Found.** By the independent core tester, who zeroed a block of the unpacked zstd or Snappy library. A single node then stalled until its restart.

**Cause.** A node or launcher unpacked these files once, and nothing checked them later. The same held for zstd's classes and the compiler directives.

**Fix.** `UnpackedFiles` compares each file's CRC-32C before every start of an executor, and unpacks a damaged or missing one again.

**Test.** `WorkerProcessTest.repairsAnUnpackedFileBeforeAStart`.

**Cost.** Each start reads these four files.
