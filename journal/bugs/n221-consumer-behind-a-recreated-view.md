# N221: consumers that were behind, or used `assign()`, skipped the first rows of a recreated view

**Found by** the independent client tester, after the fix of [N130](n130-recreated-view-with-more-partitions.md). Default consumers skipped 4 to 5 windows without an error.

**Cause.** A position in the dropped view got `OFFSET_OUT_OF_RANGE`, on which a default consumer moves to the end. And only groups with members recorded which views they consume.

**Fix.** A fetch below the offset at which a view began continues at its first row, if retention has not deleted that. A commit without a member id records its views.
A group's initial offset is now the view's first row, and not its first retained one, which had hidden deleted rows from `auto.offset.reset=none`.

While the new view is empty, a control record moves the consumer to its end. Without it `kcat -e` never exited, as the independent tester of the change found.

**Tests.** `FetchTest.consumerThatIsBehindInADroppedViewContinuesAtTheFirstRowOfItsSuccessor` and `GroupStateTest.groupOfAssignedConsumersStartsARecreatedViewAtItsFirstRowAlsoIfThatIsDeleted`.

**Cost.** A consumer with `none` gets no error for the unread rows that `DROP VIEW` has deleted. A Fetch does not carry that setting, so the error would make default consumers skip retained rows.
A commit without a member id writes one more key per view.
