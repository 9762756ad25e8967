package dev.spillway.testkit.nexmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.spillway.testkit.check.Violations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The outcome of a run. */
public record NexmarkReport(
    NexmarkSpec spec,
    long eventCount,
    long generatorLagMillis,
    List<QueryFigures> queries,
    Map<Violations.Kind, Long> violationCounts,
    List<String> violationExamples) {

  /**
   * The number of a query's correct rows, and the delay of those that were due between the warm-up
   * and the last event.
   */
  public record QueryFigures(
      String view, long rowCount, long timedRowCount, long p50Millis, long p99Millis) {}

  public boolean isExact() {
    return violationCounts.isEmpty();
  }

  public void writeTo(Path file) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writeValue(file.toFile(), this);
  }

  /** The last line starts with {@code EXACT} or {@code FAILED}. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("query  correct rows  delay p50 (ms)  delay p99 (ms)\n");
    for (QueryFigures query : queries) {
      boolean isTimed = query.timedRowCount() > 0;
      text.append(
          String.format(
              Locale.ROOT,
              "%-5s %,13d %15s %15s%n",
              query.view(),
              query.rowCount(),
              isTimed ? query.p50Millis() : "-",
              isTimed ? query.p99Millis() : "-"));
    }
    violationExamples.forEach(example -> text.append(example).append('\n'));
    long rowCount = queries.stream().mapToLong(QueryFigures::rowCount).sum();
    return text.append(isExact() ? "EXACT" : "FAILED " + violationCounts)
        .append(" events=" + eventCount + " rows=" + rowCount)
        .append(" generator_lag_ms=" + generatorLagMillis)
        .toString();
  }
}
