# N9: an `EventSource` stops when its node restarts

**Found by** the independent client tester, in Chromium. The reconnection got 503 from the starting node, and the browser never tried again.

**Cause.** An `EventSource` retries only after a network error or the end of a stream.

**Fix.** If a stream request has `Accept: text/event-stream`, 429 and 503 become a stream with one error event. The connection does this, so it also covers the limits on readers and connections.
The event repeats `Last-Event-ID`. Metrics count the original status.

**Tests.** `EventStreamTest.eventSourceGetsRetriableErrorsAsEventsAndKeepsItsPosition` and `eventSourcePastTheConnectionLimitGetsAnEvent`.

**Cost.** A proxy cannot retry such a request by its status.
