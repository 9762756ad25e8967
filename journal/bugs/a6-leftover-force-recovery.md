# A6: a leftover --force-recovery rolled a cluster back

**Found by** the independent operator tester. A node restarted with the unchanged options of an earlier recovery, and 106 of 234 requests were lost with all nodes ready.

**Cause.** The option made the node the only voter at every start, in a term that overrode the others.

**Fix.** The cluster file records that the option was used, until a start without it. A new option waits 5 s, and has no effect if the node finds a leader, resumes with
the other voters, or meets a node that has the option and a better log. A recovery starts a branch, which a log with later entries does not join.
Survivors keep a copy of the log that they give up.

**Tests.** `ForcedRecoveryTest`. `OperatorFaultTest` found a defect in the first version: four survivors of five resumed the old branch before they had joined the new one,
so two clusters served. A node that sees a successor no longer resumes.

**Recoveries of earlier releases.** These left only a high term, which counts as a used option. The independent recovery tester found that a start without the option did not clear
that unless the node had a majority, so a sole survivor could not be recovered. Such a start now writes a record of version 2, after which the term is ignored
(`optionOfAnEarlierReleaseWorksAgainOnlyAfterAStartWithoutIt`).

**Cost.** A recovery takes 5 s longer, and a second one needs a start without the option first.
