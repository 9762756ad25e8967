package dev.spillway.testkit.generator;

import static java.util.Objects.requireNonNull;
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
  private final Map<Integer, SendLags> lagsByProducer;

  private record TotalsKey(int nodeId, boolean isLate) {}

  private static final class Sums {
    long eventCount;
    long lagMicros;
    long ackMicros;
  }

  AcknowledgedEvents(
      EventGenerator generator, Stream<Range> ranges, Map<Integer, SendLags> lagsByProducer) {
    this.generator = generator;
    this.lagsByProducer = lagsByProducer;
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

  List<IngestTotals> computeIngestTotals(IngestTotals.Query query) {
    return query.windows().parallelStream()
        .flatMap(window -> computeWindowTotals(query, window))
        .toList();
  }

  private Stream<IngestTotals> computeWindowTotals(IngestTotals.Query query, WindowTiming window) {
    Map<TotalsKey, Sums> sumsByKey = new HashMap<>();
    for (Range range : rangesByWindow.getOrDefault(window.windowStart(), List.of())) {
      SendLags lags = requireNonNull(lagsByProducer.get((int) (range.firstIndex() % stride)));
      Sums timely =
          sumsByKey.computeIfAbsent(new TotalsKey(range.nodeId(), false), _ -> new Sums());
      Sums late = sumsByKey.computeIfAbsent(new TotalsKey(range.nodeId(), true), _ -> new Sums());
      for (int offset = 0; offset < range.count(); offset++) {
        long micros =
            generator.getSchedule().getScheduledMicros(range.firstIndex() + offset * stride);
        if (query.seconds().contains((int) (micros / 1_000_000))) {
          long ingestMicros = Math.max(0, window.computeIngestMicros(micros, range.ackMicros()));
          long lagMicros = Math.min(ingestMicros, lags.getLagMicros(micros));
          Sums sums =
              ingestMicros + window.computeResultDelayMicros() >= query.lateMicros()
                  ? late
                  : timely;
          sums.eventCount++;
          sums.lagMicros += lagMicros;
          sums.ackMicros += ingestMicros - lagMicros;
        }
      }
    }
    return sumsByKey.entrySet().stream()
        .filter(entry -> entry.getValue().eventCount > 0)
        .map(
            entry ->
                new IngestTotals(
                    window.windowStart(),
                    entry.getKey().nodeId,
                    entry.getKey().isLate,
                    entry.getValue().eventCount,
                    entry.getValue().lagMicros,
                    entry.getValue().ackMicros));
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
