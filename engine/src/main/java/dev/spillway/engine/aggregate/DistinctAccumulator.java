package dev.spillway.engine.aggregate;

import dev.spillway.engine.aggregate.values.ValueSet;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/** COUNT(DISTINCT). It keeps the values themselves, so a collision of hashes changes no result. */
final class DistinctAccumulator extends ValueSetAccumulator {
  private final DataType argumentType;

  DistinctAccumulator(DataType argumentType) {
    this(argumentType, false);
  }

  private DistinctAccumulator(DataType argumentType, boolean isSliding) {
    super(false, !KeyEncoding.isFixedWidth(argumentType), isSliding);
    this.argumentType = argumentType;
  }

  @Override
  public SlidingAccumulator createSliding() {
    return new DistinctAccumulator(argumentType, true);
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
    result.setRaw(row, countUnion(set, pendingSet));
  }

  @Override
  protected void loadRanges(Iterable<ValueSet> ranges, ValueVector result, int row) {
    long count = 0;
    for (ValueSet range : ranges) {
      count += range.getSize();
    }
    result.setRaw(row, count);
  }
}
