package dev.spillway.engine.spill;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;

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
}
