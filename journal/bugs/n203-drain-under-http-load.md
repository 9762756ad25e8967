# N203: a drain never ended under HTTP load

**Found by** the independent operator tester. With 75 requests/s on the node, it was still draining after 90 s, and `/readyz` succeeded.

**Cause.** A node is removed once its input is aggregated. Kafka clients are redirected, but HTTP producers kept adding input.

**Fix.** `/readyz` fails as soon as the node knows of its drain, and 5 s later it rejects all input as unavailable. An immediate rejection would hit the batches that Kafka clients have in flight when their partitions move.

**Test.** `DrainingInputTest`.

**Cost.** A producer that knows only that node gets 503, also while the drain waits for something else.
