# N131: two wrong clocks of five moved the time while two other nodes restarted

**Found by** the independent history tester. The cluster's time was an hour ahead afterwards.

**Cause.** A leader waited only 500 ms for a disputed median, once per term, and then took the median of the three clocks that it knew.

**Fix.** While a median is disputed and far from the previous entry's time, the leader follows the known clock that is nearest to that time. This covers clocks that are behind too.

**Test.** Both cases of `ClusterTimeTest.twoWrongClocksOfFiveDoNotMoveTheTimeWhileTwoOtherNodesAreDown` failed before. On real processes the offset stayed 0 s.

**Cost.** After a long stop of all nodes, the nearest clock can be one that is behind. The time follows it until a majority of all nodes agrees.
