package dev.spillway.testkit.generator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The acknowledgements of one producer, stored as about one range per batch. Thread-safe. */
final class AckLog {
  /** Acknowledgements within this time of the first of a range share its time. */
  private static final long TIME_RESOLUTION_MICROS = 500;

  /**
   * The events {@code firstIndex + i * stride} for {@code i} below {@code count}, where the stride
   * is the number of producers.
   *
   * @param arrivalMillis the arrival time that the server reported, on its clock
   * @param contentIndex differs from {@code firstIndex} if a pre-encoded batch was sent in their
   *     time
   * @param nodeId the node to which the producer first meant to send the events
   */
  record Range(
      long firstIndex,
      int count,
      long arrivalMillis,
      long ackMicros,
      long contentIndex,
      int nodeId) {
    Range(long firstIndex, int count, long arrivalMillis, long ackMicros, int nodeId) {
      this(firstIndex, count, arrivalMillis, ackMicros, firstIndex, nodeId);
    }
  }

  private final int stride;
  private final List<Range> ranges = new ArrayList<>();
  private long openFirstIndex;
  private int openCount;
  private long openArrivalMillis;
  private long openAckMicros;
  private int openNodeId;
  private long failureCount;
  private @Nullable String firstFailure;
  private long completedCount;

  AckLog(int stride) {
    this.stride = stride;
  }

  synchronized void recordAck(
      long firstIndex, int count, long arrivalMillis, long ackMicros, int nodeId) {
    if (firstIndex != openFirstIndex + (long) openCount * stride
        || arrivalMillis != openArrivalMillis
        || nodeId != openNodeId
        || ackMicros - openAckMicros > TIME_RESOLUTION_MICROS) {
      closeRange();
      openFirstIndex = firstIndex;
      openArrivalMillis = arrivalMillis;
      openAckMicros = ackMicros;
      openNodeId = nodeId;
    }
    openCount += count;
    completedCount += count;
  }

  synchronized void recordRange(Range range) {
    ranges.add(range);
    completedCount += range.count();
  }

  synchronized void recordFailure(int count, String cause) {
    failureCount += count;
    completedCount += count;
    if (firstFailure == null) {
      firstFailure = cause;
    }
  }

  /** Returns the number of events that were acknowledged or failed. */
  synchronized long getCompletedCount() {
    return completedCount;
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  synchronized @Nullable String getFirstFailure() {
    return firstFailure;
  }

  synchronized List<Range> getRanges() {
    closeRange();
    return List.copyOf(ranges);
  }

  private void closeRange() {
    if (openCount > 0) {
      ranges.add(
          new Range(openFirstIndex, openCount, openArrivalMillis, openAckMicros, openNodeId));
      openCount = 0;
    }
  }
}
