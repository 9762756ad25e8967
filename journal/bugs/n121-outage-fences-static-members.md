# N121: an outage fenced static members

**Found by** the independent history tester. After a stop of 47 s, 6 of 6 static members of librdkafka ended with `FENCED_INSTANCE_ID`. The README of release 0.4.0 called it N30.

**Cause.** At its session timeout, librdkafka clears its member id and then commits with its instance id. The coordinator took that for a replaced instance.

**Fix.** An empty member id gets `UNKNOWN_MEMBER_ID`, after which the client joins again. It costs nothing.

**Test.** `ClassicGroupTest.doesNotFenceAStaticMemberThatHasClearedItsMemberId`.
