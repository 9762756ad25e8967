package dev.spillway.engine.aggregate;

import dev.spillway.engine.aggregate.values.ValueSet;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/**
 * COUNT(DISTINCT) and SUM(DISTINCT). It keeps the values themselves, so a collision of hashes
 * changes no result.
 */
final class DistinctAccumulator extends ValueSetAccumulator {
  private final Aggregate aggregate;
  private final DataType argumentType;

  DistinctAccumulator(Aggregate aggregate) {
    this(aggregate, false);
  }

  private DistinctAccumulator(Aggregate aggregate, boolean isSliding) {
    super(false, !KeyEncoding.isFixedWidth(aggregate.argument().type()), isSliding);
    this.aggregate = aggregate;
    argumentType = aggregate.argument().type();
  }

  @Override
  public SlidingAccumulator createSliding() {
    return new DistinctAccumulator(aggregate, true);
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    boolean isFixedWidth = KeyEncoding.isFixedWidth(argumentType);
    ByteArena wideDecimal = new ByteArena(0);
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (input.isAbsent(row)) {
        continue;
      }
      long value = input.values[row];
      if (isFixedWidth) {
        addValue(groupByRow[row], KeyEncoding.toSortable(argumentType, value));
      } else if (argumentType.kind() == TypeKind.STRING) {
        addText(groupByRow[row], input.arena, value);
      } else {
        wideDecimal.setSize(0);
        KeyEncoding.append(wideDecimal, input, row);
        addText(groupByRow[row], wideDecimal, wideDecimal.getSliceFrom(0));
      }
    }
  }

  @Override
  protected void loadSets(ValueSet set, ValueSet pendingSet, ValueVector result, int row) {
    if (aggregate.function() == AggregateFunction.SUM_DISTINCT) {
      loadSum(readUnion(set, pendingSet), result, row);
    } else {
      result.setRaw(row, countUnion(set, pendingSet));
    }
  }

  @Override
  protected void loadRanges(Iterable<ValueSet> ranges, ValueVector result, int row) {
    if (aggregate.function() == AggregateFunction.SUM_DISTINCT) {
      loadSum(ranges, result, row);
      return;
    }
    long count = 0;
    for (ValueSet range : ranges) {
      count += range.getSize();
    }
    result.setRaw(row, count);
  }

  /** Passes each value once to an ordinary SUM, which has the result's rounding and its range. */
  private void loadSum(Iterable<ValueSet> ranges, ValueVector result, int row) {
    Accumulator sum =
        Accumulator.create(
            new Aggregate(
                AggregateFunction.SUM, aggregate.argument(), aggregate.filter(), aggregate.type()));
    sum.grow(1);
    ValueVector value = new ValueVector(argumentType, new ByteArena(0), 1);
    Selection firstRow = new Selection(1);
    firstRow.selectAll(1);
    int[] groupByRow = {0};
    for (ValueSet range : ranges) {
      range.forEachEntry(
          (text, key) -> {
            if (KeyEncoding.isFixedWidth(argumentType)) {
              value.setRaw(0, KeyEncoding.fromSortable(argumentType, key));
            } else {
              value.arena.setSize(0);
              KeyEncoding.decode(Arrays.copyOf(text, text.length + Long.BYTES), 0, value, 0);
            }
            sum.addRows(value, firstRow, groupByRow);
          });
    }
    sum.load(0, result, row);
  }
}
