# U9: the documented smallest heap did not start

**Cause.** `bin/spillway` passed `-Xms1280m`, and the JVM refuses an initial heap above `-Xmx768m`. The tests of that heap set their own `-Xms`, which hid it.

**Fix.** The script lowers its initial size to the user's maximum. `MinimumHeapNode` now sets only `-Xmx`.

The same review found that the parent of a new data directory, and the renames of `cluster start`, were not synced. `DurableFiles` does both. No test cuts the power at that moment.
