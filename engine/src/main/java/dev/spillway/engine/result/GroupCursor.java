package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.GroupSource;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.expression.RowLookup;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/** Presents a window's groups to group expressions, one batch of rows at a time. */
final class GroupCursor {
  static final int MAX_BATCH_ROWS = 512;
  private static final int MAX_CACHE_BYTES = 2 << 20;

  /** Many windows can be open at once, so their caches follow their state, which is bounded. */
  private static final long CACHE_BYTES_PER_GROUP = 64;

  private static final int MAX_BATCH_BYTES = 8 << 20;

  /** Smaller rows stay loaded between two chunks, which saves evaluating them again. */
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  /** The planner refuses user-defined functions in group expressions. */
  private static final UdfLoader NO_UDFS = _ -> ClassLoader.getPlatformClassLoader();

  final int capacity;
  final int maxRowBytes;
  final ExpressionCompiler compiler;
  final ValueVector[] keys;
  final ValueVector rowNumbers;

  /** The loaded rows. Users may narrow it. */
  final Selection rows;

  private final GroupSource table;
  private final ByteArena arena = new ByteArena(256);
  private final ValueVector[] aggregates;
  private final long windowStart;
  private final long windowEnd;
  private int literalBytes = -1;

  GroupCursor(
      ViewDefinition view,
      GroupSource table,
      long windowStart,
      long windowEnd,
      int maxRowBytes,
      RowLookup joinedRows) {
    this.maxRowBytes = maxRowBytes;
    this.table = table;
    this.windowStart = windowStart;
    this.windowEnd = windowEnd;
    // An average would not do, because the largest groups can be adjacent.
    double groupBytes = 1.0 + table.getMaxGroupBytes() + joinedRows.getMaxRowBytes();
    double rowBytes =
        groupBytes + LengthBound.sumComputedBytes(view.listGroupExpressions(), groupBytes, true);
    capacity =
        Math.clamp(
            Math.min(table.getGroupCount(), (int) (MAX_BATCH_BYTES / rowBytes)), 1, MAX_BATCH_ROWS);
    keys =
        view.groupKeys().stream().map(key -> createVector(key.type())).toArray(ValueVector[]::new);
    aggregates =
        view.aggregates().stream()
            .map(aggregate -> createVector(aggregate.type()))
            .toArray(ValueVector[]::new);
    rowNumbers = createVector(DataType.BIGINT);
    rows = new Selection(capacity);
    int cacheBytes = (int) Math.min(MAX_CACHE_BYTES, CACHE_BYTES_PER_GROUP * table.getGroupCount());
    compiler =
        new ExpressionCompiler(
            arena, capacity, cacheBytes, EpochUnit.AUTO, NO_UDFS, this::getInput);
    compiler.setJoinedRows(joinedRows);
  }

  /**
   * Loads up to {@link #capacity} groups from index {@code start}, and returns their number. Every
   * expression must be compiled before the first call.
   */
  int load(int[] groups, int start) {
    return loadRows(groups, start, true);
  }

  /** As {@link #load}, for expressions that read no group key. */
  int loadWithoutKeys(int[] groups, int start) {
    return loadRows(groups, start, false);
  }

  /** Frees the loaded rows and returns true, if they exceed {@link #MAX_RETAINED_BYTES}. */
  boolean releaseLargeRows() {
    if (arena.getArray().length - literalBytes <= MAX_RETAINED_BYTES) {
      return false;
    }
    releaseRows();
    arena.shrink(literalBytes);
    return true;
  }

  /** Drops the loaded rows, and frees the memory of large ones. */
  private void releaseRows() {
    if (literalBytes < 0) {
      literalBytes = arena.getSize();
    }
    arena.setSize(literalBytes);
    if (arena.getFreeBytes() > 2 * MAX_BATCH_BYTES) {
      arena.shrink(literalBytes);
    }
  }

  private int loadRows(int[] groups, int start, boolean includesKeys) {
    releaseRows();
    arena.setMaxSize(Integer.MAX_VALUE);
    int count = Math.min(capacity, groups.length - start);
    table.loadResults(groups, start, count, aggregates);
    if (includesKeys) {
      table.loadKeys(groups, start, count, keys);
    }
    arena.setMaxSize(maxRowBytes);
    rows.selectAll(count);
    compiler.startBatch();
    return count;
  }

  private ValueVector getInput(Expression reference) {
    if (reference instanceof Expression.GroupKeyReference key) {
      return keys[key.index()];
    } else if (reference instanceof Expression.AggregateReference aggregate) {
      return aggregates[aggregate.index()];
    } else if (reference == Expression.Variable.ROW_NUMBER) {
      return rowNumbers;
    }
    boolean isStart = reference == Expression.Variable.WINDOW_START;
    if (!isStart && reference != Expression.Variable.WINDOW_END) {
      throw new IllegalArgumentException(reference + " is not valid in a group expression");
    }
    ValueVector bound = createVector(DataType.TIMESTAMP);
    bound.setRaw(0, isStart ? windowStart : windowEnd);
    bound.repeatFirstRow();
    return bound;
  }

  private ValueVector createVector(DataType type) {
    return new ValueVector(type, arena, capacity);
  }
}
