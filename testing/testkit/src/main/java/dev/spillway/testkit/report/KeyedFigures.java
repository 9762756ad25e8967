package dev.spillway.testkit.report;

import dev.spillway.testkit.check.KeyedLog;
import dev.spillway.testkit.report.LoadReport.Percentiles;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.ViewDelay;
import dev.spillway.testkit.report.LoadReport.WindowFigures;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The delays of the keyed subscribers, over all pairs of a subscriber and a window with rows.
 *
 * @param resumptionCount the streams that were opened after a failure
 */
public record KeyedFigures(
    String view,
    int subscriberCount,
    long resumptionCount,
    Map<Phase, Delays> phases,
    List<WindowDelay> windows) {

  /**
   * The delays of one phase.
   *
   * @param delay from the window's end to its receipt
   * @param added from the last row of the view's Kafka reader to the receipt, and at least 0
   */
  public record Delays(Percentiles delay, Percentiles added) {}

  /** The times from one window's end to its receipts. */
  public record WindowDelay(double endSeconds, Percentiles delay) {}

  /**
   * When one window ended and was received, on the run's clock.
   *
   * @param readerMicros the last row of the view's Kafka reader
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Receipts(long endMicros, long readerMicros, long[] receivedMicros) {}

  public static KeyedFigures compute(
      KeyedLog log, long resumptionCount, Phases runPhases, List<WindowFigures> checkedWindows) {
    List<Receipts> windows = new ArrayList<>();
    for (WindowFigures window : checkedWindows) {
      ViewDelay reader = window.views().get(log.getTopic());
      if (reader != null) {
        long endMicros = Math.round(window.endSeconds() * 1e6);
        windows.add(
            new Receipts(
                endMicros,
                endMicros + Math.round(reader.lastRowMillis() * 1e3),
                log.removeReceipts(Instant.parse(window.windowStart()).toEpochMilli())));
      }
    }
    Map<Phase, Delays> phases = new EnumMap<>(Phase.class);
    for (Phase phase : Phase.values()) {
      Histogram delays = new Histogram(3);
      Histogram added = new Histogram(3);
      for (Receipts window : windows) {
        if (runPhases.contains(phase, window.endMicros / 1e6 - 1)) {
          recordDelays(delays, window, window.endMicros);
          recordDelays(added, window, window.readerMicros);
        }
      }
      if (delays.getTotalCount() > 0) {
        phases.put(
            phase,
            new Delays(Figures.computePercentiles(delays), Figures.computePercentiles(added)));
      }
    }
    return new KeyedFigures(
        log.getTopic(),
        log.getSubscriberCount(),
        resumptionCount,
        phases,
        windows.stream().map(KeyedFigures::computeWindowDelay).toList());
  }

  private static WindowDelay computeWindowDelay(Receipts window) {
    Histogram delays = new Histogram(3);
    recordDelays(delays, window, window.endMicros);
    return new WindowDelay(window.endMicros / 1e6, Figures.computePercentiles(delays));
  }

  private static void recordDelays(Histogram delays, Receipts window, long startMicros) {
    for (long micros : window.receivedMicros) {
      delays.recordValue(Math.max(0, micros - startMicros));
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%n%,d keyed subscribers of %s, %,d resumptions%n%-17s %23s %31s",
            subscriberCount,
            view,
            resumptionCount,
            "p50, p99, max (ms)",
            "after the window's end",
            "after the view's Kafka reader"));
    phases.forEach(
        (phase, figures) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%-18s %7.0f %7.0f %7.0f %15.0f %7.0f %7.0f",
                    phase.getLabel(),
                    figures.delay.p50(),
                    figures.delay.p99(),
                    figures.delay.max(),
                    figures.added.p50(),
                    figures.added.p99(),
                    figures.added.max())));
    return lines;
  }
}
