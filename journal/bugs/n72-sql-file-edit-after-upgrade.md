# N72: the first edit of SQL files after an upgrade went wrong

**Found by** the independent SQL tester. It deleted results, prevented the start, or was ignored.

**Cause.** A cluster of 0.2.0 had no record of its statements, so edited files counted as new ones.

**Fix.** A start with unchanged files records their statements, and the definitions that still have their text. Without that record, changed files run as one script if an applied content is no longer listed.

**Test.** `StartupScriptsTest`.

**Cost and limits.** The first start loads the planner.

**An edit before that start.** An edited `IF NOT EXISTS` silently kept the old definition. The cluster cannot tell it from a definition that was replaced over HTTP, so the start and `--check` now refuse and name both remedies.
Test: `StartupScriptsTest.ifNotExistsThatIsEditedTogetherWithAnUpgradeIsNotIgnored`.
