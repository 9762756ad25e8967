# A disk that another program filled forced the watermark

- **Found by** an independent test of the new rules, before their release.
- **How it showed.** With 30 MB of running state and a full disk for 30 s, all 517 refused events became late.
- **Cause.** Any state of over 16 MiB counted as the cause of a full disk, although closing a step of a `CUMULATE` frees nothing.
- **Fix.** Running state counts only if it takes an eighth of a disk, and only from the time at which it expires.
- **Test.** `OpenStepRefusalTest.diskThatAnotherProgramHasFilledKeepsTheStepOpen`.
- **Cost.** If smaller state fills the rest of a disk, the refusal lasts until an operator frees space.
