# N29 and X2: the objects of Kafka requests had no bound

**Found by** the independent limits tester. One Produce of 48 MB with 6 million empty partitions ended a node with a heap of 768 MiB, also from a user without the produce right.
The README's N29 also covered `/metrics`, which is [N122](n122-monitoring-readers-end-node.md). X2 was the same flaw for many requests within the limits.

**Cause.** A request was parsed whole before its entries were counted, and took only its frame's size from the request memory.
Twins: topics were never counted, OffsetCommit counted nothing, and the tagged fields of a header and the headers of a record from Kafka Connect were parsed without a limit.

**Fix.** The message classes have no hook for elements, but each element reads at least one field. `FieldReader` counts and limits fields and copied bytes, for every API and the header.
A connection first parses a complete frame only to count, and starts the request once `ParsedMemory` has granted that much. Until then it reads no later frame, which keeps the order.

**Rejected.** Charging the objects to the memory of frames, as X2's test demanded. That memory is split among the event loops, so one consumer of a few thousand partitions would have stopped the producers of its loop during each long poll.
The pools are therefore per node, and Produce has its own. The test now expects a second Fetch to wait, and two more cover producers.

**Tests.** `RequestLimitTest`, and in `ConnectionTest` `requestWaitsWhileParsedRequestsExceedTheMemoryLimit` and `produceKeepsItsPositionWhileItWaitsForTheMemoryOfItsObjects`.

**Cost.** A request above 2 KiB, or a pipelined one, is parsed twice, without its records. Past about 170,000 partitions in the waiting fetches of one node, large requests take turns.
A connection's only request is exempt up to 2 KiB, so the limit of connections bounds those.
