package dev.spillway.testkit.http;

import dev.spillway.testkit.http.HttpLoadSpec.SubscriberKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** What the clients of a run observed. Times are in microseconds. Thread-safe. */
public final class HttpLoadResults {
  private static final int MAX_FAILURE_COUNT = 10;

  final Histogram ackLatency = new ConcurrentHistogram(3);
  final Map<SubscriberKind, Histogram> windowDelays = new EnumMap<>(SubscriberKind.class);
  final AtomicLong acknowledgedRequests = new AtomicLong();
  final AtomicLong retries = new AtomicLong();
  final AtomicLong receivedBytes = new AtomicLong();
  private final List<String> failures = new ArrayList<>();

  HttpLoadResults() {
    for (SubscriberKind kind : SubscriberKind.values()) {
      windowDelays.put(kind, new ConcurrentHistogram(3));
    }
  }

  synchronized void recordFailure(String description) {
    if (failures.size() < MAX_FAILURE_COUNT) {
      failures.add(description);
    }
  }

  /** Returns the first few violations; a run that has any has no valid figures. */
  public synchronized List<String> getFailures() {
    return List.copyOf(failures);
  }

  public long getAcknowledgedRequestCount() {
    return acknowledgedRequests.get();
  }

  public String formatReport() {
    if (!getFailures().isEmpty()) {
      return "FAILED\n" + String.join("\n", getFailures()) + "\n";
    }
    StringBuilder report = new StringBuilder();
    report.append(
        String.format(
            Locale.ROOT,
            "%,d requests acknowledged, %,d retries; subscribers received %,d MB with no gap%n%n"
                + "%-42s %9s %9s %9s %9s%n",
            acknowledgedRequests.get(),
            retries.get(),
            receivedBytes.get() / 1_000_000,
            "milliseconds",
            "count",
            "p50",
            "p99",
            "max"));
    report.append(formatRow("scheduled send to acknowledgement", ackLatency));
    windowDelays.forEach(
        (kind, delays) -> report.append(formatRow("window end to last byte, " + kind, delays)));
    return report.toString();
  }

  private static String formatRow(String label, Histogram micros) {
    return micros.getTotalCount() == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "%-42s %,9d %9.1f %9.1f %9.1f%n",
            label,
            micros.getTotalCount(),
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getMaxValue() / 1e3);
  }
}
