package dev.spillway.testkit;

import dev.spillway.testkit.check.ResultChecker;
import dev.spillway.testkit.check.ResultChecker.CheckedWindow;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.generator.DelayHistograms;
import dev.spillway.testkit.generator.EventRange;
import dev.spillway.testkit.generator.IngestTotals;
import dev.spillway.testkit.generator.OraclePool;
import dev.spillway.testkit.generator.SendSummary.WindowAcks;
import dev.spillway.testkit.generator.Shard;
import dev.spillway.testkit.generator.WindowTiming;
import dev.spillway.testkit.oracle.SecondEvents;
import dev.spillway.testkit.report.ClockOffsets;
import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The part of a run after the last acknowledgement: checks each window, then computes delays. */
final class Evaluation {
  private final RunClock clock;
  private final SortedMap<Long, WindowAcks> acksByWindow;
  private final List<Shard> shards;
  private final ResultChecker checker;
  private final ClockOffsets offsets;
  private final List<WindowTiming> timings = new ArrayList<>();
  private final List<WindowFigures> windowFigures = new ArrayList<>();

  Evaluation(
      RunClock clock,
      SortedMap<Long, WindowAcks> acksByWindow,
      List<Shard> shards,
      ResultChecker checker) {
    this.clock = clock;
    this.acksByWindow = acksByWindow;
    this.shards = shards;
    this.checker = checker;
    offsets = ClockOffsets.estimate(acksByWindow.values());
  }

  /** Returns the end of a window on the run's clock. */
  long computeEndMicros(long windowStart) {
    WindowAcks acks = acksByWindow.get(windowStart);
    return clock.toRunMicros(windowStart + View.WINDOW_MILLIS)
        - (acks == null ? offsets.computeTypicalMicros() : offsets.computeWindowMicros(acks));
  }

  /** Checks every window from the first to the last acknowledgement, the empty ones included. */
  void checkWindows(OraclePool oracle, EventGenerator generator)
      throws IOException, InterruptedException {
    List<Long> windowStarts =
        acksByWindow.isEmpty()
            ? List.of()
            : LongStream.iterate(
                    acksByWindow.firstKey(),
                    start -> start < checker.computeLatestWindowEnd(acksByWindow.lastKey()),
                    start -> start + View.WINDOW_MILLIS)
                .boxed()
                .toList();
    List<List<List<EventRange>>> rangesByShard = new ArrayList<>();
    for (Shard shard : shards) {
      rangesByShard.add(shard.listRanges(windowStarts));
    }
    List<List<EventRange>> rangesByWindow =
        IntStream.range(0, windowStarts.size())
            .mapToObj(
                index ->
                    rangesByShard.stream().flatMap(ranges -> ranges.get(index).stream()).toList())
            .toList();
    rangesByWindow.forEach(oracle::addWindow);
    Iterator<SecondEvents> seconds =
        rangesByWindow.stream()
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    (List<EventRange> ranges) -> collectEvents(ranges, generator)))
            .iterator();
    for (long windowStart : windowStarts) {
      SecondEvents events = seconds.next();
      recordWindow(checker.checkWindow(windowStart, oracle.takeNextTotals(), events));
    }
    if (!windowStarts.isEmpty()) {
      long startMillis = (clock.startEpochMicros() + offsets.computeTypicalMicros()) / 1000;
      checker.checkRemainingRows(
          Math.min(View.getWindowStart(startMillis), windowStarts.getFirst()),
          windowStarts.getLast());
    }
  }

  private static SecondEvents collectEvents(List<EventRange> ranges, EventGenerator generator) {
    SecondEvents events = new SecondEvents();
    if (generator.getSpec().workload().needsEvents()) {
      ranges.forEach(range -> range.generateEvents(generator, events::addEvent));
    }
    return events;
  }

  private void recordWindow(CheckedWindow window) {
    WindowAcks acks = acksByWindow.get(window.windowStart());
    if (acks == null || window.lastRowMicros().isEmpty()) {
      return;
    }
    WindowTiming timing =
        new WindowTiming(
            window.windowStart(),
            computeEndMicros(window.windowStart()),
            window.lastRowMicros().getAsLong());
    timings.add(timing);
    Map<String, ViewDelay> views = new TreeMap<>();
    window
        .deliveries()
        .forEach(
            (topic, delivery) ->
                views.put(
                    topic,
                    new ViewDelay(
                        (delivery.firstRowMicros() - timing.endMicros()) / 1e3,
                        (delivery.lastRowMicros() - timing.endMicros()) / 1e3)));
    windowFigures.add(
        new WindowFigures(
            Instant.ofEpochMilli(window.windowStart()).toString(),
            timing.endMicros() / 1e6,
            acks.eventCount(),
            window.rowCount(),
            timing.computeResultDelayMicros() / 1e3,
            views));
  }

  /** Returns the delays by the second of the scheduled send. */
  SortedMap<Integer, DelayHistograms> computeDelays() {
    SortedMap<Integer, DelayHistograms> bySecond = new TreeMap<>();
    for (Map<Integer, DelayHistograms> part : callShards(shard -> shard.computeDelays(timings))) {
      part.forEach((second, delays) -> bySecond.merge(second, delays, DelayHistograms::addAll));
    }
    return bySecond;
  }

  /** Splits the time before the acknowledgement, for the events scheduled in {@code seconds}. */
  List<IngestTotals> computeIngestTotals(Set<Integer> seconds, long lateMicros) {
    IngestTotals.Query query = new IngestTotals.Query(timings, seconds, lateMicros);
    return callShards(shard -> shard.computeIngestTotals(query)).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Calls all shards concurrently. */
  private <T> List<T> callShards(ShardCall<T> call) {
    List<CompletableFuture<T>> results =
        shards.stream()
            .map(
                shard ->
                    CompletableFuture.supplyAsync(
                        () -> call.callUnchecked(shard), Thread::startVirtualThread))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  private interface ShardCall<T> {
    T call(Shard shard) throws IOException;

    default T callUnchecked(Shard shard) {
      try {
        return call(shard);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  List<WindowFigures> getWindowFigures() {
    return windowFigures;
  }

  ClockOffsets getClockOffsets() {
    return offsets;
  }
}
