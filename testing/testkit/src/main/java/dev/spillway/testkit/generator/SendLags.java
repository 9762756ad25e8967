package dev.spillway.testkit.generator;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** When one {@link Pacer} handed over the events for which it was late. Thread-safe. */
final class SendLags {
  /** A pacer that is on time needs a tick to collect events, and up to one more to send them. */
  private static final long MIN_LAG_MICROS = 3000;

  private record LateTick(long fromMicros, long sentMicros) {}

  private final NavigableMap<Long, LateTick> ticksByEnd = new ConcurrentSkipListMap<>();

  /** Notes that the events scheduled in a half-open interval were sent by {@code sentMicros}. */
  void recordTick(long fromMicros, long toMicros, long sentMicros) {
    if (sentMicros - fromMicros >= MIN_LAG_MICROS) {
      ticksByEnd.put(toMicros, new LateTick(fromMicros, sentMicros));
    }
  }

  /** Returns how late the event of {@code scheduledMicros} was sent, or 0 if it was on time. */
  long getLagMicros(long scheduledMicros) {
    Map.Entry<Long, LateTick> tick = ticksByEnd.higherEntry(scheduledMicros);
    return tick == null || tick.getValue().fromMicros > scheduledMicros
        ? 0
        : tick.getValue().sentMicros - scheduledMicros;
  }
}
