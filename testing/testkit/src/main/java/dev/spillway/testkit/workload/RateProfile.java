package dev.spillway.testkit.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * The offered rate over time: a warm-up and a lead at {@code baseRate}, then {@code burstCount}
 * times a linear ramp, a hold at {@code burstRate} and a tail at {@code baseRate}. Rates are in
 * events per second. The warm-up is checked but excluded from the delay figures.
 */
public record RateProfile(
    double baseRate,
    double burstRate,
    double warmUpSeconds,
    double leadSeconds,
    double rampSeconds,
    double holdSeconds,
    double tailSeconds,
    int burstCount) {

  /** An interval in which the rate changes linearly. Times count from the start of the run. */
  public record Segment(
      double startSeconds, double endSeconds, double startRate, double endRate, boolean isBurst) {}

  public RateProfile {
    if (!(baseRate > 0) || !(burstRate >= baseRate) || Double.isInfinite(burstRate)) {
      throw new IllegalArgumentException(
          "rates must satisfy 0 < baseRate <= burstRate, got %s and %s"
              .formatted(baseRate, burstRate));
    }
    for (double seconds :
        new double[] {warmUpSeconds, leadSeconds, rampSeconds, holdSeconds, tailSeconds}) {
      if (!(seconds >= 0 && seconds <= 86_400)) {
        throw new IllegalArgumentException(
            "a duration must be between 0 and 86400 seconds, got " + seconds);
      }
    }
    if (burstCount < 0) {
      throw new IllegalArgumentException("burstCount must not be negative, got " + burstCount);
    }
    if (leadSeconds + burstCount * (rampSeconds + holdSeconds + tailSeconds) == 0) {
      throw new IllegalArgumentException("the duration after the warm-up must be positive, got 0");
    }
  }

  /** Returns a profile with one rate, no warm-up and no burst. */
  public static RateProfile constant(double rate, double seconds) {
    return new RateProfile(rate, rate, 0, seconds, 0, 0, 0, 0);
  }

  /** Returns a profile with no warm-up and one burst that has a ramp of 2 seconds. */
  public static RateProfile burst(
      double baseRate, double burstRate, double leadSeconds, double holdSeconds, double tail) {
    return new RateProfile(baseRate, burstRate, 0, leadSeconds, 2, holdSeconds, tail, 1);
  }

  /** Returns the non-empty segments in time order. */
  public List<Segment> toSegments() {
    List<Segment> segments = new ArrayList<>();
    appendSegment(segments, warmUpSeconds + leadSeconds, baseRate, baseRate, false);
    for (int index = 0; index < burstCount; index++) {
      appendSegment(segments, rampSeconds, baseRate, burstRate, true);
      appendSegment(segments, holdSeconds, burstRate, burstRate, true);
      appendSegment(segments, tailSeconds, baseRate, baseRate, false);
    }
    return segments;
  }

  /** Returns the time at which the ramp of the burst with this index begins. */
  public double computeBurstStartSeconds(int burstIndex) {
    return warmUpSeconds + leadSeconds + burstIndex * (rampSeconds + holdSeconds + tailSeconds);
  }

  /** Returns the time at which the rate falls back after the burst with this index. */
  public double computeBurstEndSeconds(int burstIndex) {
    return computeBurstStartSeconds(burstIndex) + rampSeconds + holdSeconds;
  }

  public double computeDurationSeconds() {
    return computeBurstStartSeconds(burstCount);
  }

  private static void appendSegment(
      List<Segment> segments, double seconds, double startRate, double endRate, boolean isBurst) {
    if (seconds > 0) {
      double start = segments.isEmpty() ? 0 : segments.getLast().endSeconds();
      segments.add(new Segment(start, start + seconds, startRate, endRate, isBurst));
    }
  }
}
