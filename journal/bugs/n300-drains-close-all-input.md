# N300: draining all live nodes closed all input

**Found by** a reading of the drain's code, and then shown on real processes. One of three nodes hung, and the two others were drained before it was fenced. No request was acknowledged until it returned, and `spillway drain` gave no reason.

**Cause.** A draining node closed its input after 5 s, for good. The check for the last node cannot prevent that, because the remaining node can also fail after the drains.

**Fix.** A draining node closes its input and fails `/readyz` only while a responsive node that is not draining exists. The 5 s start again when one returns. The command prints why it waits.

**Test.** `DrainingInputTest.drainingNodesAcceptInputWhileNoOtherNodeCanTakeIt` failed before. On real processes 0.5.0 acknowledged no request in 5 s, and the fix 340. Both drains ended after the third node's return, with exact results.

**Cost.** Such input has the copies of the cluster that is to remain, which may be one.
