# A HOP whose state had filled the disk never recovered

**Found by** an independent test of the limits, with 12 MB of new keys a second on a disk of 1.5 GiB.

**Cause.** Admission did not count running state. The first refusal came when the steps had already stopped for disk space, and only those steps could expire the state.

**Fix.** `StateDiskLimits` refuses a table while the disks lack half the size of its state logs. The temporary files of a `HOP` may use three eighths of a reserve more than others, which covers the input that was accepted before.

**Test.** `SmallDiskIT.slidingWindowIsRefusedWhileItsStateCanStillExpire`.

**Cost.** A table with large state is refused somewhat before the disks are full. State by event time is not counted, because it expires with the watermark, which a refusal holds.
