package dev.spillway.log.state.collection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out queue with binary search. */
public final class SortedQueue<T> {
  private final List<T> elements = new ArrayList<>();
  private int removedCount;

  /** Returns a view that is valid until the next change. */
  public List<T> asList() {
    return Collections.unmodifiableList(elements.subList(removedCount, elements.size()));
  }

  /**
   * Returns the elements from the first that meets {@code condition}, which all later ones must.
   */
  public List<T> getFrom(Predicate<T> condition) {
    int low = removedCount;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(elements.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return Collections.unmodifiableList(elements.subList(low, elements.size()));
  }

  public @Nullable T peekFirst() {
    return removedCount < elements.size() ? elements.get(removedCount) : null;
  }

  public void add(T element) {
    elements.add(element);
  }

  public T removeLast() {
    return elements.removeLast();
  }

  public T removeFirst() {
    T first = elements.get(removedCount);
    if (++removedCount > elements.size() / 8) {
      elements.subList(0, removedCount).clear();
      removedCount = 0;
    }
    return first;
  }
}
