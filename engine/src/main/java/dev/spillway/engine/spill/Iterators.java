package dev.spillway.engine.spill;

import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Views of iterators over large elements, few of which fit the heap at once. */
public final class Iterators {
  private Iterators() {}

  /** Unlike the iterator of a stream, it computes no element in {@code hasNext}. */
  public static <S, T> Iterator<T> transform(Iterator<S> source, Function<S, T> function) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return source.hasNext();
      }

      @Override
      public T next() {
        return function.apply(source.next());
      }
    };
  }

  /** Returns the elements that {@code expand} yields for each of {@code source}, in order. */
  public static <S, T> Iterator<T> flatten(Iterator<S> source, Function<S, Iterator<T>> expand) {
    return new Iterator<>() {
      private Iterator<T> current = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!current.hasNext() && source.hasNext()) {
          current = expand.apply(source.next());
        }
        return current.hasNext();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return current.next();
      }
    };
  }

  /** Returns the next element, or null if there is none. */
  public static <T> @Nullable T poll(Iterator<T> source) {
    return source.hasNext() ? source.next() : null;
  }

  /** Merges two iterators whose elements are in {@code order}. It reads one ahead in each. */
  public static <T> Iterator<T> mergeSorted(
      Iterator<T> left, Iterator<T> right, Comparator<T> order) {
    return new Iterator<>() {
      private @Nullable T nextLeft = poll(left);
      private @Nullable T nextRight = poll(right);

      @Override
      public boolean hasNext() {
        return nextLeft != null || nextRight != null;
      }

      @Override
      public T next() {
        T next;
        if (nextLeft != null && (nextRight == null || order.compare(nextLeft, nextRight) <= 0)) {
          next = nextLeft;
          nextLeft = poll(left);
        } else if (nextRight != null) {
          next = nextRight;
          nextRight = poll(right);
        } else {
          throw new NoSuchElementException();
        }
        return next;
      }
    };
  }
}
