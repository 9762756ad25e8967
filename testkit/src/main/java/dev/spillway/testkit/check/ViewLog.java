package dev.spillway.testkit.check;

import dev.spillway.testkit.check.RowParser.WindowedRow;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The received rows of one view. */
final class ViewLog extends TopicLog {
  private static final int VALUES_PER_ROW = 4;
  private static final int MAX_KEY = 100_000_000;

  /** Rows are held as primitives, so that garbage collection does not disturb the timing. */
  private static final class WindowRows {
    final LongStream.Builder values = LongStream.builder();
    long rowCount;
    long lastRowMicros = Long.MIN_VALUE;
  }

  private final View view;
  private final RowParser parser;
  private final NavigableMap<Long, WindowRows> windows = new TreeMap<>();

  /** The partition of each key plus 1, or 0 for a key that has had no row. */
  private int[] partitionsByKey = new int[0];

  ViewLog(View view, boolean isPeer, Violations violations) {
    super(view.getTopic(), isPeer, violations);
    this.view = view;
    parser = new RowParser(view, !isPeer);
  }

  View getView() {
    return view;
  }

  @Override
  long storeRow(int partition, byte[] value, long receivedMicros) throws IOException {
    WindowedRow parsed = parser.parseRow(value);
    Row row = parsed.row();
    WindowRows rows = windows.computeIfAbsent(parsed.windowStart(), _ -> new WindowRows());
    rows.values.add(row.key()).add(row.first()).add(row.second()).add(row.third());
    rows.rowCount++;
    rows.lastRowMicros = Math.max(rows.lastRowMicros, receivedMicros);
    // A key outside the range was never sent, and is reported as an unexpected row.
    if (row.key() >= 0 && row.key() <= MAX_KEY) {
      checkPartition((int) row.key(), partition);
    }
    return parsed.windowStart();
  }

  private void checkPartition(int key, int partition) {
    if (key >= partitionsByKey.length) {
      partitionsByKey = Arrays.copyOf(partitionsByKey, 2 * key + 1);
    }
    int previous = partitionsByKey[key] - 1;
    if (previous >= 0 && previous != partition) {
      violations.add(
          Kind.KEY_CHANGED_PARTITION,
          "%s has key %d in partitions %d and %d".formatted(getTopic(), key, previous, partition));
    }
    partitionsByKey[key] = partition + 1;
  }

  synchronized long countRows(long windowStart) {
    WindowRows rows = windows.get(windowStart);
    return rows == null ? 0 : rows.rowCount;
  }

  /** Returns when the window's last row so far was received, or the minimum for no row. */
  synchronized long getLastRowMicros(long windowStart) {
    WindowRows rows = windows.get(windowStart);
    return rows == null ? Long.MIN_VALUE : rows.lastRowMicros;
  }

  /** Returns the windows in an inclusive range that have rows not yet compared. */
  synchronized List<Long> getWindowStarts(long firstStart, long lastStart) {
    return List.copyOf(windows.subMap(firstStart, true, lastStart, true).keySet());
  }

  /** Compares the rows received so far with the expected rows, and discards them. */
  void compareWindow(long windowStart, List<Row> expectedRows) {
    Map<Long, Row> missingRows = HashMap.newHashMap(expectedRows.size());
    expectedRows.forEach(row -> missingRows.put(row.key(), row));
    Set<Long> seenKeys = HashSet.newHashSet(expectedRows.size());
    String window = describeWindow(windowStart);
    long[] values = removeValues(windowStart);
    for (int index = 0; index < values.length; index += VALUES_PER_ROW) {
      Row row = new Row(values[index], values[index + 1], values[index + 2], values[index + 3]);
      Row expected = missingRows.remove(row.key());
      if (!seenKeys.add(row.key())) {
        violations.add(Kind.DUPLICATE_ROW, window + " repeats " + row.describe(view));
      } else if (expected == null) {
        violations.add(Kind.UNEXPECTED_ROW, window + " has " + row.describe(view));
      } else if (!expected.equals(row)) {
        violations.add(
            Kind.WRONG_ROW,
            window + " has " + row.describe(view) + ", expected " + expected.describe(view));
      }
    }
    for (Row row : missingRows.values()) {
      violations.add(Kind.MISSING_ROW, window + " lacks " + row.describe(view));
    }
  }

  private synchronized long[] removeValues(long windowStart) {
    WindowRows rows = windows.remove(windowStart);
    return rows == null ? new long[0] : rows.values.build().toArray();
  }
}
