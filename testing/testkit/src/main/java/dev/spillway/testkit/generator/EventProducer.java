package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;

/** One client of the ingest protocol. It retries until an event is acknowledged or rejected. */
interface EventProducer extends AutoCloseable {
  /** Must be called once, before the first {@link #sendEvent}. */
  void start(RunClock clock);

  /** Queues the producer's next event. Its outcome goes to the producer's {@link AckLog}. */
  void sendEvent(long eventIndex);

  /** Returns the number of events sent again, counted once per attempt. */
  long getRetryCount();

  /** Discards the unacknowledged events. */
  @Override
  void close();
}
