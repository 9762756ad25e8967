# N123: stalled Kafka senders blocked producers

**Found by** the independent limits tester. Four connections that sent only the length of a 16 MiB frame delayed a producer by 29 s, and twelve by 89 s. The README of release 0.4.0 called it N31.

**Cause.** A frame reserves its whole length at admission, and each waiting connection then got 30 s of its own.

**Fix.** While connections wait, and frames that received under 16 KiB in a second hold over a quarter of the request memory, their connections are reset. The smallest waiting frames then go first.

**Test.** `ConnectionTest.closesStalledSendersWhoseMemoryAProducerNeeds`.

**Cost.** Under that pressure, a very slow sender has to retry.
