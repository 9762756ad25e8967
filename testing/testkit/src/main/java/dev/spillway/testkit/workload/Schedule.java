package dev.spillway.testkit.workload;

import dev.spillway.testkit.workload.RateProfile.Segment;
import java.util.Arrays;

/**
 * Maps the index of each event of a run to its scheduled send time, and back. Event {@code n} is
 * due when the integral of the rate reaches {@code n}. Times are microseconds from the run's start.
 */
public final class Schedule {
  private final Segment[] segments;

  /** The integral of the rate up to the start of each segment, and up to the end of the last. */
  private final double[] cumulativeCounts;

  public Schedule(RateProfile profile) {
    segments = profile.toSegments().toArray(Segment[]::new);
    cumulativeCounts = new double[segments.length + 1];
    for (int index = 0; index < segments.length; index++) {
      cumulativeCounts[index + 1] =
          cumulativeCounts[index] + integrateRate(segments[index], segments[index].endSeconds());
    }
  }

  public long getEventCount() {
    return (long) Math.ceil(cumulativeCounts[segments.length]);
  }

  /** Returns the number of events whose scheduled time is before {@code micros}. */
  public long countDueEvents(long micros) {
    double seconds = Math.max(0, micros / 1e6);
    for (int index = 0; index < segments.length; index++) {
      if (seconds < segments[index].endSeconds()) {
        return (long) Math.ceil(cumulativeCounts[index] + integrateRate(segments[index], seconds));
      }
    }
    return getEventCount();
  }

  public long getScheduledMicros(long eventIndex) {
    int index = findSegment(eventIndex);
    Segment segment = segments[index];
    double meanRate = (segment.startRate() + getRate(index, eventIndex)) / 2;
    return (long)
        (1e6 * (segment.startSeconds() + (eventIndex - cumulativeCounts[index]) / meanRate));
  }

  /** Returns the offered rate at the scheduled time of the event. */
  public double getRate(long eventIndex) {
    return getRate(findSegment(eventIndex), eventIndex);
  }

  private double getRate(int segmentIndex, long eventIndex) {
    Segment segment = segments[segmentIndex];
    double rate = segment.startRate();
    if (rate == segment.endRate()) {
      return rate;
    }
    double count = eventIndex - cumulativeCounts[segmentIndex];
    return Math.sqrt(rate * rate + 2 * getSlope(segment) * count);
  }

  private int findSegment(long eventIndex) {
    int found = Arrays.binarySearch(cumulativeCounts, 0, segments.length, (double) eventIndex);
    return found >= 0 ? found : -found - 2;
  }

  private static double integrateRate(Segment segment, double untilSeconds) {
    double elapsed = untilSeconds - segment.startSeconds();
    return elapsed * (segment.startRate() + getSlope(segment) * elapsed / 2);
  }

  private static double getSlope(Segment segment) {
    return (segment.endRate() - segment.startRate())
        / (segment.endSeconds() - segment.startSeconds());
  }
}
