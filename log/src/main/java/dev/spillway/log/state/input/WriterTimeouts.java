package dev.spillway.log.state.input;

import dev.spillway.engine.plan.WatermarkDefinition;

/**
 * How long a {@link Watermark} waits for a writer, in the time of a {@link ServiceClock}.
 *
 * @param unknownMillis for a writer without an identity, or without a recent batch
 */
record WriterTimeouts(long unknownMillis) {
  static final WriterTimeouts DEFAULT = new WriterTimeouts(10_000);

  /** An idle timeout below 10 s shortens all timeouts in proportion. */
  static WriterTimeouts create(WatermarkDefinition definition) {
    return new WriterTimeouts(Math.min(definition.idleTimeoutMillis(), DEFAULT.unknownMillis));
  }

  /** Returns 35 s, a little over the default request timeout of Kafka's Java producer. */
  long getSilenceMillis() {
    return unknownMillis * 7 / 2;
  }

  /** Returns 70 s. librdkafka waits 60 s for a node that does not respond. */
  long getLostNodeMillis() {
    return unknownMillis * 7;
  }

  /**
   * Returns 2 s. A batch that commits this soon after a disruption may have been in flight, and its
   * writer may still wait for the response.
   */
  long getInFlightMillis() {
    return unknownMillis / 5;
  }
}
