package dev.spillway.testkit.check;

import dev.spillway.testkit.check.RowParser.WindowedRow;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.KeyIndex;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The received rows of one view. A window is identified by the start of its last step. */
final class ViewLog extends TopicLog {
  private final View view;
  private final ThreadLocal<RowParser> parsers;
  private final NavigableMap<Long, WindowRows> windows = new TreeMap<>();

  private final KeyIndex receivedKeys = new KeyIndex();

  /** For each index of {@link #receivedKeys}, the partition of the key's latest row plus 1. */
  private int[] partitions = new int[0];

  ViewLog(View view, Target target, Violations violations) {
    super(view.topic() + target.nameSuffix(), target.isPeer(), violations);
    this.view = view;
    parsers = ThreadLocal.withInitial(() -> new RowParser(view, !target.isPeer()));
  }

  View getView() {
    return view;
  }

  @Override
  ParsedRow parseRow(byte[] value) throws IOException {
    WindowedRow parsed = parsers.get().parseRow(value);
    return (partition, receivedMicros) -> storeRow(parsed, partition, receivedMicros);
  }

  /** Adds a row that was received without a partition. */
  synchronized void addRow(WindowedRow parsed, long receivedMicros) {
    windows
        .computeIfAbsent(parsed.stepStart(), _ -> new WindowRows())
        .addRow(parsed.row(), receivedMicros);
  }

  private long storeRow(WindowedRow parsed, int partition, long receivedMicros) {
    addRow(parsed, receivedMicros);
    checkPartition(parsed.row(), partition);
    return parsed.stepStart();
  }

  private void checkPartition(Row row, int partition) {
    int index = receivedKeys.addKey(row.key());
    if (index == partitions.length) {
      partitions = Arrays.copyOf(partitions, 2 * index + 1);
    }
    int previous = partitions[index] - 1;
    if (previous >= 0 && previous != partition) {
      violations.add(
          Kind.KEY_CHANGED_PARTITION,
          "%s has the key of %s in partitions %d and %d"
              .formatted(getTopic(), row.describe(view), previous, partition));
    }
    partitions[index] = partition + 1;
  }

  synchronized long countRows(long stepStart) {
    WindowRows rows = windows.get(stepStart);
    return rows == null ? 0 : rows.getRowCount();
  }

  /** Returns when the window's first row was received, or the maximum for no row. */
  synchronized long getFirstRowMicros(long stepStart) {
    WindowRows rows = windows.get(stepStart);
    return rows == null ? Long.MAX_VALUE : rows.getFirstRowMicros();
  }

  /** Returns when the window's last row so far was received, or the minimum for no row. */
  synchronized long getLastRowMicros(long stepStart) {
    WindowRows rows = windows.get(stepStart);
    return rows == null ? Long.MIN_VALUE : rows.getLastRowMicros();
  }

  /** Returns the windows in an inclusive range that have rows not yet compared. */
  synchronized List<Long> listStepStarts(long firstStart, long lastStart) {
    return List.copyOf(windows.subMap(firstStart, true, lastStart, true).keySet());
  }

  /** Compares the rows received so far with the expected rows, and discards them. */
  void compareWindow(long stepStart, List<Row> expectedRows) {
    KeyIndex keys = new KeyIndex();
    expectedRows.forEach(row -> keys.addKey(row.key()));
    BitSet seenIndexes = new BitSet();
    String window = describeWindow(stepStart);
    removeRows(stepStart)
        .forEachRow(
            row -> {
              int index = keys.addKey(row.key());
              if (seenIndexes.get(index)) {
                violations.add(Kind.DUPLICATE_ROW, window + " repeats " + row.describe(view));
              } else if (index >= expectedRows.size()) {
                violations.add(Kind.UNEXPECTED_ROW, window + " has " + row.describe(view));
              } else if (!expectedRows.get(index).isSatisfiedBy(row, view)) {
                String expected = expectedRows.get(index).describe(view);
                violations.add(
                    Kind.WRONG_ROW,
                    window + " has " + row.describe(view) + ", expected " + expected);
              }
              seenIndexes.set(index);
            });
    for (int index = 0; index < expectedRows.size(); index++) {
      if (!seenIndexes.get(index)) {
        violations.add(
            Kind.MISSING_ROW, window + " lacks " + expectedRows.get(index).describe(view));
      }
    }
  }

  private synchronized WindowRows removeRows(long stepStart) {
    return Objects.requireNonNullElseGet(windows.remove(stepStart), WindowRows::new);
  }
}
