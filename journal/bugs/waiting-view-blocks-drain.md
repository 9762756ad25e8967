# A waiting view blocks a drain

**Found by** an independent test of the operator's tools. A view waited for its model file, and `spillway drain` of a node that had received some of its input printed nothing for as long.

**Cause.** A node stayed until every window with its input was finished. That only saves the others from computing the input again, but it had no bound.

**Fix.** Input that is over 10 s old no longer holds its node, whatever it waits for. The others compute it from its replicas, as after a kill.

**Test.** `SequencerDrainTest.inputThatNoWindowFinishesHoldsItsNodeForALimitedTime`.

**Cost.** Feature level 2. A drain during a backlog of over 10 s repeats that node's unfinished work.
