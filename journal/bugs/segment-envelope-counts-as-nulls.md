# Segment's envelope counted as a row of NULLs

Found by a review of the stated limits.

If a table declared one member of the envelope, such as `event`, the columns inside `properties` were NULL, without a dead letter.

**Cause.** In a record with a column, [only the bodies of named envelopes are searched](../envelope-contract.md), and the list lacked those of analytics services.

**Fix.** It names Segment, Mixpanel, PostHog, Amplitude, Pub/Sub, Splunk, MongoDB and DynamoDB, each by a member that identifies it. Names alone still decide.

**Test.** `EnvelopeTest.wrapperIsADeadLetterWithARemedy`.

**Cost.** Feature level 2. A producer whose own events have such a pair of members, and a missing column inside the body, gets dead letters until that member is declared.
