# E2: a damaged cached jar changed results

**Found by** the independent dataflow tester. One flipped bit gave a wrong sum in an uncompressed jar, and dead letters in a compressed one.

**Cause.** A jar's hash was checked only when it was copied, and the JDK's class loader checks no CRC.

**Fix.** Each process hashes a jar before it opens it, and fetches a damaged one again. Classes load lazily, so `VerifyingClassLoader` also checks each entry's CRC-32;
at a mismatch the executor exits, and its successor repairs the file. The AOT cache had the same defect: a JVM ran an edited constant from it. `-XX:+VerifySharedSpaces` makes it ignore such a cache.

**Test.** `UdfLoadingTest`.

**Cost.** Each executor reads a function's jars whole at its start. See [E3](e3-udf-runs-other-classes.md) for the start-up time.
