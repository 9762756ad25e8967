# A writer that repeated a stored batch held the watermark

- **Found by** an independent test of the new rules, before their release.
- **How it showed.** A producer that never got its responses stopped all windows after one pause of a node.
- **Cause.** Each duplicate renewed its timeout.
- **Fix.** Only a commit or a refusal does.
- **Test.** `WatermarkTest.repeatingAStoredBatchDoesNotProlongTheWait`.
- **Cost.** None.
