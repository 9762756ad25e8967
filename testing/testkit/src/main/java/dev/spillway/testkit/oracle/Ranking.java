package dev.spillway.testkit.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The top-k of the oracle's views. */
final class Ranking {
  private static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::first).reversed().thenComparingLong(Row::key);

  private Ranking() {}

  /** Orders by the first value descending, then by key, and sets the second to the row number. */
  static List<Row> selectTop(int count, Stream<Row> rows) {
    NavigableSet<Row> best = new TreeSet<>(ORDER);
    rows.forEach(
        row -> {
          if (best.size() < count || ORDER.compare(row, best.last()) < 0) {
            best.add(row);
          }
          if (best.size() > count) {
            best.removeLast();
          }
        });
    List<Row> ranking = new ArrayList<>();
    best.forEach(row -> ranking.add(new Row(row.key(), row.first(), ranking.size() + 1L, 0)));
    return ranking;
  }
}
