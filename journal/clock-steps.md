# Clock steps

## Problem

U4: all clocks were two days ahead for 5 s. The cluster's time followed at once and cannot go back, so windows were misdated for 20 days. Ten minutes later, retention deleted every earlier result.

## Decision

Three independent parts:

1. Each node withholds a forward step of its own clock until it has lasted 10 minutes (`ClockStepFilter`).
2. No gap between two entries counts toward an age (`TimeGaps`). This also covers a node that boots with a wrong clock, which no filter can notice.
3. The empty windows of a long gap are published as one window, so receipts stay contiguous.

## Options

| Option | Outcome |
|---|---|
| Filter in the leader's `ClusterClock` | A new leader has only the time at which it applied the last entry. After a replay or a late commit, that looks like a step, so it would hold the time back after ordinary outages. A node's own two clocks are unambiguous |
| Withhold backward steps too | The correction of a wrong clock would wait as well. The slower rate already handles them |
| Hold the time after a restart of all nodes | Every real outage would misdate arrivals for 10 minutes |
| One lag that is subtracted from the current time | Data from after the gap would be kept longer by the gap's length: two days under a retention of 10 s |
| Omit the windows of a gap, as after a restore | Readers could no longer tell an empty time from a lost one |

## Cost

A long outage lengthens the retention of earlier results by its duration; the size limit still applies. A host that resumes from suspension looks like a step, and reports the old time for 10 minutes
unless its node is restarted. A wrong clock at the start of most nodes still moves the time for good, but deletes nothing.
