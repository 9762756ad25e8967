package dev.spillway.testkit.oracle;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Counts the occurrences of integers. Not thread-safe. */
final class Multiset {
  private final IntIntHashMap counts = new IntIntHashMap();

  /** Adds occurrences, or removes them if {@code count} is negative. */
  void addValue(int value, int count) {
    if (counts.addTo(value, count) == 0) {
      counts.remove(value);
    }
  }

  /** Adds each of the other's values {@code factor} times as often as it occurs there. */
  void addAll(Multiset other, int factor) {
    for (var entry : other.counts) {
      addValue(entry.key, factor * entry.value);
    }
  }

  int getCount(int value) {
    return counts.get(value);
  }

  int countDistinctValues() {
    return counts.size();
  }

  /** Returns a row for each distinct value, with its count in the first column. */
  Stream<Row> streamRows() {
    return StreamSupport.stream(counts.spliterator(), false)
        .map(entry -> new Row(entry.key, entry.value, 0, 0));
  }
}
