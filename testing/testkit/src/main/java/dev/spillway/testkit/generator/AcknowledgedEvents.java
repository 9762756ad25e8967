package dev.spillway.testkit.generator;

import static java.util.stream.Collectors.groupingBy;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.generator.AckLog.Range;
import dev.spillway.testkit.generator.SendSummary.WindowAcks;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The acknowledged events of one shard by window, and what follows from them. Immutable. */
final class AcknowledgedEvents {
  private final EventGenerator generator;
  private final long stride;
  private final Map<Long, List<Range>> rangesByWindow;

  AcknowledgedEvents(EventGenerator generator, Stream<Range> ranges) {
    this.generator = generator;
    stride = generator.getSpec().producers().count();
    rangesByWindow =
        ranges.collect(groupingBy(range -> View.getWindowStart(range.arrivalMillis())));
  }

  SortedMap<Long, WindowAcks> summarizeWindows(RunClock clock) {
    SortedMap<Long, WindowAcks> windows = new TreeMap<>();
    rangesByWindow.forEach(
        (windowStart, ranges) -> {
          for (Range range : ranges) {
            long lastIndex = range.firstIndex() + (range.count() - 1) * stride;
            long sendMicros = generator.getSchedule().getScheduledMicros(lastIndex);
            // The arrival time is truncated to a millisecond.
            long arrivalMicros = clock.toRunMicros(range.arrivalMillis());
            WindowAcks acks =
                new WindowAcks(
                    range.count(),
                    arrivalMicros - range.ackMicros(),
                    arrivalMicros + 1000 - sendMicros);
            windows.merge(windowStart, acks, WindowAcks::merge);
          }
        });
    return windows;
  }

  /** Returns the events that the window's acknowledged batches contained. */
  List<EventRange> listRanges(long windowStart) {
    return rangesByWindow.getOrDefault(windowStart, List.of()).stream()
        .map(range -> new EventRange(range.contentIndex(), range.count()))
        .toList();
  }

  Map<Integer, DelayHistograms> computeDelays(List<WindowTiming> windows) {
    return windows.parallelStream()
        .collect(
            HashMap::new,
            this::recordDelays,
            (total, part) ->
                part.forEach(
                    (second, delays) -> total.merge(second, delays, DelayHistograms::addAll)));
  }

  private void recordDelays(Map<Integer, DelayHistograms> delaysBySecond, WindowTiming window) {
    for (Range range : rangesByWindow.getOrDefault(window.windowStart(), List.of())) {
      for (int offset = 0; offset < range.count(); offset++) {
        long micros =
            generator.getSchedule().getScheduledMicros(range.firstIndex() + offset * stride);
        delaysBySecond
            .computeIfAbsent((int) (micros / 1_000_000), _ -> DelayHistograms.createEmpty())
            .recordEvent(micros, range.ackMicros(), window);
      }
    }
  }
}
