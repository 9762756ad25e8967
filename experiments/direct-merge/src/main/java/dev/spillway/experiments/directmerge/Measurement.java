package dev.spillway.experiments.directmerge;

import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * The figures of one round.
 *
 * @param nodeCpuNanos of all nodes, over the whole window
 * @param closingCpuNanos of the busiest node, after the close
 * @param splitNanos the median CPU time in which a worker split its table
 * @param delayNanos from the close to the last result, including {@code splitNanos} once
 */
record Measurement(
    long messageCount,
    long byteCount,
    long rowCount,
    long nodeCpuNanos,
    long closingCpuNanos,
    long splitNanos,
    long delayNanos) {
  static final String HEADER =
      "messages\tmegabytes\trows\tnode_cpu_ms\tclosing_cpu_ms\tsplit_ms\tdelay_ms\tworst_delay_ms";

  /** Formats the medians of {@code rounds} under {@link #HEADER}. */
  static String formatMedians(List<Measurement> rounds) {
    return String.format(
        Locale.ROOT,
        "%d\t%.2f\t%d\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f",
        getMedian(rounds, Measurement::messageCount),
        getMedian(rounds, Measurement::byteCount) / 1e6,
        getMedian(rounds, Measurement::rowCount),
        getMedian(rounds, Measurement::nodeCpuNanos) / 1e6,
        getMedian(rounds, Measurement::closingCpuNanos) / 1e6,
        getMedian(rounds, Measurement::splitNanos) / 1e6,
        getMedian(rounds, Measurement::delayNanos) / 1e6,
        rounds.stream().mapToLong(Measurement::delayNanos).max().orElseThrow() / 1e6);
  }

  static <T> long getMedian(List<T> elements, ToLongFunction<T> getter) {
    return elements.stream().mapToLong(getter).sorted().toArray()[elements.size() / 2];
  }
}
