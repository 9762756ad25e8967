# G1: `produce` dropped the rest of a gzip file

**Found by** the independent clients tester. With a line end between two members, 1,000 of 3,000 events were sent, and the command exited with 0.

**Cause.** The JDK's `GZIPInputStream` takes an invalid header for the end. The server's strict subclass needed the whole body in memory, so the command did not use it.

**Fix.** `StrictGzipInputStream` works on any stream, and both use it. The error gives the offset and the number of acknowledged events.
The only other gzip reader, `Decompressor`, needs no change: a batch that yields fewer records than it declares is a dead letter.

**Test.** `ClientCommandsIT.produceFailsAtBytesThatAreNoGzipMember`.

**Cost.** A file with padding after its last member ends with an error, after all its events are sent.
