# The limit of unpublished steps and a hold waited for each other

- **Found by** an independent test of the new rules, before their release.
- **How it showed.** A load of history was refused for good after a pause of the node.
- **Cause.** The refusal did not name open steps as its cause, and it stopped the timeout of a loader that had ended.
- **Fix.** It has the cause `open_steps`. Timeouts run during such a refusal, so the hold can expire before any step is closed by force. In the one run of the script, on busy cores, publication resumed by a forced advance all the same, after 73 s.
- **Test.** `WatermarkTest.writerThatHasEndedTimesOutBeforeStepsAreClosedByForce`.
- **Cost.** The load pauses for at least the timeout of its slowest writer.
