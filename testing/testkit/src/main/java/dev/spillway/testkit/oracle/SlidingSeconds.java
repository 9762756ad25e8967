package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** One value for each second of a view's current sliding window. */
final class SlidingSeconds<T> {
  private final long secondCount;
  private final Deque<T> values = new ArrayDeque<>();

  SlidingSeconds(View view) {
    secondCount = view.windows().sizeMillis() / View.WINDOW_MILLIS;
  }

  /** Adds the next second's value, and returns that of the second which leaves the window. */
  Optional<T> addSecond(T value) {
    values.addLast(value);
    return values.size() > secondCount ? Optional.of(values.removeFirst()) : Optional.empty();
  }
}
