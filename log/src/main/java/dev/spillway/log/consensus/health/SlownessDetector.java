package dev.spillway.log.consensus.health;

import java.util.stream.LongStream;

/**
 * Decides whether one node is slow, from the time for which its delay is an outlier among its
 * peers'. That time accumulates in a leaky bucket, so repeated short stalls count like one long
 * one, and a cause that delays all nodes makes none of them slow.
 */
public final class SlownessDetector {
  private static final long MARGIN_MILLIS = 30;

  /** The bucket drains this many times more slowly than it fills. */
  private static final int DRAIN_DIVISOR = 4;

  private final long thresholdMillis;
  private double levelMillis;
  private boolean isSlow;

  /** The node is slow from a level of {@code thresholdMillis} until the bucket is empty again. */
  public SlownessDetector(long thresholdMillis, boolean isSlow) {
    this.thresholdMillis = thresholdMillis;
    this.isSlow = isSlow;
    levelMillis = isSlow ? thresholdMillis : 0;
  }

  /**
   * Returns the longest delay that is no outlier: twice the median of {@code delaysMillis}, and a
   * margin.
   */
  public static long computeLimitMillis(LongStream delaysMillis) {
    long[] sorted = delaysMillis.sorted().toArray();
    return sorted.length == 0 ? Long.MAX_VALUE : 2 * sorted[sorted.length / 2] + MARGIN_MILLIS;
  }

  /** Notes the last {@code elapsedMillis}, and returns whether the node is slow and an outlier. */
  public boolean record(boolean isOutlier, long elapsedMillis) {
    return record(isOutlier ? 1 : 0, elapsedMillis);
  }

  /** As above, for an outlier whose time counts with {@code weight}, up to 1. Others have 0. */
  boolean record(double weight, long elapsedMillis) {
    boolean isOutlier = weight > 0;
    double changeMillis = elapsedMillis * (isOutlier ? weight : -1.0 / DRAIN_DIVISOR);
    levelMillis = Math.clamp(levelMillis + changeMillis, 0, 2.0 * thresholdMillis);
    isSlow = levelMillis >= thresholdMillis || (isSlow && levelMillis > 0);
    return isSlow && isOutlier;
  }
}
