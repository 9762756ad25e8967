package dev.spillway.testkit.workload;

import java.time.Duration;

/**
 * The windows of a view. One ends at each multiple of {@code stepMillis}.
 *
 * @param stepMillis a multiple of {@link View#WINDOW_MILLIS}, and equal to it if windows overlap
 * @param isCumulative whether windows start at multiples of {@code sizeMillis}, and grow to it
 */
public record Windows(long stepMillis, long sizeMillis, boolean isCumulative) {
  static Windows ofTumble(long sizeMillis) {
    return new Windows(sizeMillis, sizeMillis, false);
  }

  static Windows ofHop(Duration size) {
    return new Windows(View.WINDOW_MILLIS, size.toMillis(), false);
  }

  static Windows ofCumulate(Duration size) {
    return new Windows(View.WINDOW_MILLIS, size.toMillis(), true);
  }

  public boolean areOverlapping() {
    return stepMillis < sizeMillis;
  }

  public long computeStart(long windowEnd) {
    return isCumulative
        ? Math.floorDiv(windowEnd - 1, sizeMillis) * sizeMillis
        : windowEnd - sizeMillis;
  }

  public boolean hasWindow(long windowStart, long windowEnd) {
    return windowEnd % stepMillis == 0 && windowStart == computeStart(windowEnd);
  }
}
