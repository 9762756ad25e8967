package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * The event time that a writer with a backlog must have reached, for the watermark to wait for it.
 * It advances by 1.1 s in each second without an outage or a refusal, so every wait ends.
 */
final class CatchUpFloor {
  private static final long NONE = Long.MAX_VALUE / 20;

  /** In tenths of a millisecond, because entries can be a millisecond apart. */
  private long tenths = 10 * NONE;

  /** Returns a time after all events if there is no floor. */
  long getMillis() {
    return tenths / 10;
  }

  void lowerTo(long timeMillis) {
    tenths = Math.min(tenths, 10 * Math.min(NONE, timeMillis));
  }

  void raiseTo(long timeMillis) {
    tenths = Math.max(tenths, 10 * timeMillis);
  }

  void advance(ServiceClock clock) {
    if (!clock.hasRefusals()) {
      tenths = Math.min(10 * NONE, tenths + 11 * clock.getElapsedMillis());
    }
  }

  void clear() {
    tenths = 10 * NONE;
  }

  void restore(WireReader reader) {
    tenths = reader.readLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(tenths);
  }
}
