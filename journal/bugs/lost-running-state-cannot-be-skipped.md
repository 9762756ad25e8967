# Lost running state cannot be skipped

**Found by** an independent test of the operator's tools. Three of six nodes were lost with segments of a window of one day. `skip windows` found nothing, the replacements stayed unready, and each backup failed.

**Cause.** `LostInput` looked only at closed intervals that were late. An open step, or one whose owner has the state in memory, is neither.

**Fix.** `LostState` lists each running state and each open step by event time with an unreadable chunk as damaged. A skip restarts the state at the end of the last such segment, or gives up those steps, and deletes the chunks. Input is still refused only once a closed window waits.

**Tests.** `StateLogTest.lostSegmentOfAnOpenStepCanBeSkippedAtOnce`, `OperationMatrixIT`.

**Cost.** Feature level 2.
