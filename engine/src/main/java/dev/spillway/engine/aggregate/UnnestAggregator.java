package dev.spillway.engine.aggregate;

import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.expression.RecordScope;
import dev.spillway.engine.json.CollectionCursor;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Expands each record into one row per element, in vectors of its own, and aggregates those.
 *
 * <p>A record counts wholly or not at all. So its rows share one vector, or, if they are too many
 * for that, they are evaluated twice: first only to find a failure.
 */
public final class UnnestAggregator implements RecordAggregator {
  /** An event of 8 MiB, the limit over HTTP, has fewer elements. */
  private static final int MAX_ELEMENT_COUNT = 1 << 22;

  /** Bounds the strings that all rows of one record pass to group keys, MIN and MAX. */
  private static final long MAX_STORED_MEBIBYTES = 64;

  /** Bounds the bytes of record columns that the rows of a vector repeat, and may each copy. */
  private static final int MAX_REPEATED_BYTES = 1 << 20;

  /** The work of one row without its functions of text, in the unit of one copied byte. */
  private static final long ROW_WORK = 64;

  /** The element of the row that an outer UNNEST yields for a NULL or empty collection. */
  private static final long NO_ELEMENT = -1;

  private final Unnest unnest;
  private final ByteArena arena;
  private final int capacity;
  private final CollectionCursor cursor;
  private final ExpressionCompiler recordCompiler;
  private final Evaluator recordFilter;
  private final Evaluator collection;
  private final Selection records;
  private final RowFailures recordFailures;
  private final long[] storedBytesByRecord;

  /** The text columns of the record that its rows read. */
  private final Set<ValueVector> repeatedTexts = new HashSet<>();

  private final RecordScope recordScope;
  private final ExpressionCompiler rowCompiler;
  private final ViewAggregator aggregator;
  private final Map<ValueVector, ValueVector> copyByRecordVector = new LinkedHashMap<>();
  private final ValueVector values;
  private final ValueVector keys;
  private final ValueVector ordinals;
  private final Selection rows;
  private final int[] recordByRow;
  private final long[] storedBytesByRow;
  private int rowCount;

  /** The arena's size without what the pending rows have added. */
  private int retainedBytes;

  /**
   * @param recordCapacity the most records of a vector
   * @param capacity the most rows of a vector, and at most that of {@code recordCompiler}
   * @param rowSink as for a {@link ViewAggregator}
   */
  public UnnestAggregator(
      ViewDefinition view,
      ExpressionCompiler recordCompiler,
      int recordCapacity,
      int capacity,
      @Nullable RowSink rowSink) {
    unnest = view.unnest().orElseThrow();
    this.recordCompiler = recordCompiler;
    this.capacity = capacity;
    recordFilter = recordCompiler.compileCondition(unnest.recordFilter());
    collection = recordCompiler.compile(unnest.collection());
    arena = collection.getResult().arena;
    cursor = new CollectionCursor(arena);
    records = new Selection(recordCapacity);
    recordFailures = new RowFailures(recordCapacity);
    storedBytesByRecord = new long[recordCapacity];
    values =
        new ValueVector(
            unnest.collection().type().getElementType(),
            arena,
            capacity,
            collection.getResult().epochUnit);
    keys = new ValueVector(DataType.STRING, arena, capacity);
    ordinals = new ValueVector(DataType.INT, arena, capacity);
    rows = new Selection(capacity);
    recordByRow = new int[capacity];
    storedBytesByRow = new long[capacity];
    recordScope =
        new RecordScope(
            recordCompiler.createSibling(capacity, this::bindRecordInput, null),
            arena,
            recordByRow);
    rowCompiler = recordCompiler.createSibling(capacity, this::bindInput, recordScope);
    aggregator = new ViewAggregator(view, rowCompiler, capacity, rowSink);
  }

  private ValueVector bindInput(Expression reference) {
    if (reference instanceof Expression.ElementReference element) {
      return switch (element.part()) {
        case VALUE -> values;
        case KEY -> keys;
        case ORDINAL -> ordinals;
      };
    }
    return copyByRecordVector.computeIfAbsent(
        bindRecordInput(reference),
        source -> new ValueVector(source.type, arena, capacity, source.epochUnit));
  }

  private ValueVector bindRecordInput(Expression reference) {
    ValueVector source = recordCompiler.compile(reference).getResult();
    if (source.isText()) {
      repeatedTexts.add(source);
    }
    return source;
  }

  @Override
  public RowFailures aggregate(Selection allRecords, GroupTables tables, int viewIndex) {
    recordFailures.clear();
    ValueVector condition = recordFilter.evaluate(allRecords);
    recordFailures.collect(condition, allRecords, "WHERE");
    records.selectTrue(allRecords, condition);
    recordFailures.collect(collection.evaluate(records), records, "UNNEST");
    recordFailures.removeFailedRows(records);
    retainedBytes = arena.getSize();
    Runnable addRows = () -> aggregator.addRows(tables, viewIndex);
    for (int index = 0; index < records.count; index++) {
      addRecord(records.rows[index], addRows);
    }
    flushRows(addRows);
    recordScope.releaseValues();
    recordScope.releaseIndexes();
    return recordFailures;
  }

  private void addRecord(int record, Runnable addRows) {
    int elementCount = countElements(record);
    if (elementCount > MAX_ELEMENT_COUNT) {
      recordFailures.add(
          record,
          "UNNEST: the collection has "
              + elementCount
              + " elements; the limit is "
              + MAX_ELEMENT_COUNT);
      return;
    }
    int maxRowCount = getMaxRowCount(record);
    if (rowCount + Math.max(1, elementCount) > maxRowCount) {
      flushRows(addRows);
    }
    storedBytesByRecord[record] = 0;
    if (elementCount == 0) {
      if (unnest.isOuter()) {
        appendRow(record, NO_ELEMENT, 0);
      }
    } else if (elementCount <= maxRowCount) {
      appendElements(record, Integer.MAX_VALUE, addRows);
    } else {
      int sharedBytes = retainedBytes;
      appendElements(record, maxRowCount, () -> {});
      flushRows(() -> {});
      if (recordFailures.getReason(record) == null) {
        storedBytesByRecord[record] = 0;
        appendElements(record, maxRowCount, addRows);
        flushRows(addRows);
      }
      recordScope.releaseValues();
      retainedBytes = sharedBytes;
      truncateArena();
    }
  }

  private int countElements(int record) {
    ValueVector collections = collection.getResult();
    return collections.isAbsent(record) ? 0 : cursor.countValues(collections.values[record]);
  }

  private int getMaxRowCount(int record) {
    long repeatedBytes = 1 + recordCompiler.getJoinedTables().getMaxRowBytes();
    for (ValueVector source : repeatedTexts) {
      if (!source.isAbsent(record)) {
        repeatedBytes += ByteArena.getLength(source.values[record]);
      }
    }
    return Math.clamp(MAX_REPEATED_BYTES / repeatedBytes, 1, capacity);
  }

  /** Appends the record's rows, and flushes whenever {@code maxRowCount} are pending. */
  private void appendElements(int record, int maxRowCount, Runnable addRows) {
    cursor.open(collection.getResult().values[record]);
    for (int ordinal = 1; recordFailures.getReason(record) == null && cursor.advance(); ordinal++) {
      if (rowCount == maxRowCount) {
        flushRows(addRows);
        recordScope.retainValues(record);
        retainedBytes = arena.getSize();
      }
      appendRow(record, cursor.getValue(), ordinal);
    }
  }

  private void appendRow(int record, long element, int ordinal) {
    int row = rowCount++;
    recordByRow[row] = record;
    try {
      cursor.decode(element, values, row);
    } catch (DataException e) {
      values.setFailure(row, "element " + ordinal + ": " + e.getReason());
    }
    if (element == NO_ELEMENT) {
      keys.setNull(row);
      ordinals.setNull(row);
      return;
    }
    ordinals.setRaw(row, ordinal);
    if (unnest.collection().type().kind() == TypeKind.MAP) {
      keys.setRaw(row, cursor.getName());
    }
  }

  /**
   * Evaluates the pending rows, fails all rows of a record with one that fails, and runs {@code
   * addRows}.
   */
  private void flushRows(Runnable addRows) {
    copyByRecordVector.forEach(
        (source, copy) -> {
          for (int row = 0; row < rowCount; row++) {
            copy.copyRow(row, source, recordByRow[row]);
          }
        });
    rows.selectAll(rowCount);
    rowCompiler.startBatch();
    RowFailures rowFailures = aggregator.evaluateRows(rows);
    Arrays.fill(storedBytesByRow, 0, rowCount, 0);
    aggregator.countStoredBytes(storedBytesByRow);
    for (int row = 0; row < rowCount; row++) {
      int record = recordByRow[row];
      String reason = rowFailures.getReason(row);
      storedBytesByRecord[record] += storedBytesByRow[row];
      if (reason != null) {
        recordFailures.add(record, reason);
      } else if (storedBytesByRecord[record] > MAX_STORED_MEBIBYTES << 20) {
        recordFailures.add(
            record,
            "UNNEST: the keys, MIN and MAX of the record's rows have more than "
                + MAX_STORED_MEBIBYTES
                + " MiB of strings");
      }
    }
    for (int row = 0; row < rowCount && !recordFailures.isEmpty(); row++) {
      String reason = recordFailures.getReason(recordByRow[row]);
      if (reason != null) {
        rowFailures.add(row, reason);
      }
    }
    addRows.run();
    rowCompiler.getProgress().addWork(rowCount * ROW_WORK);
    rowCount = 0;
    truncateArena();
  }

  private void truncateArena() {
    arena.setSize(retainedBytes);
    recordScope.startBatch();
  }
}
