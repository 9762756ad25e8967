package dev.spillway.engine.aggregate.values;

import dev.spillway.engine.aggregate.SlidingAccumulator;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** COUNT(DISTINCT). It keeps the values themselves, so a collision of hashes changes no result. */
public final class DistinctAccumulator extends ValueSetAccumulator {
  private final DataType argumentType;

  public DistinctAccumulator(DataType argumentType) {
    this(argumentType, false);
  }

  private DistinctAccumulator(DataType argumentType, boolean isSliding) {
    super(new ValueCodec(false, !KeyEncoding.isFixedWidth(argumentType)), isSliding);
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
        addValue(groupByRow[row], KeyEncoding.toSortable(argumentType, value), ValueCodec.NO_TEXT);
      } else if (argumentType.kind() == TypeKind.STRING) {
        addText(groupByRow[row], input.arena, value);
      } else {
        wideDecimal.setSize(0);
        KeyEncoding.append(wideDecimal, input, row);
        addText(groupByRow[row], wideDecimal, wideDecimal.getSliceFrom(0));
      }
    }
  }

  private void addText(int group, ByteArena arena, long slice) {
    int offset = ByteArena.getOffset(slice);
    int length = ByteArena.getLength(slice);
    addValue(
        group,
        ValueCodec.hashText(arena.getArray(), offset, length),
        Arrays.copyOfRange(arena.getArray(), offset, offset + length));
  }

  @Override
  void loadSets(ValueSet set, ValueSet pendingSet, ValueVector result, int row) {
    if (set.getSize() == 0 || pendingSet.getSize() == 0) {
      result.setRaw(row, set.getSize() + pendingSet.getSize());
      return;
    }
    AtomicLong count = new AtomicLong(set.getSize());
    getHelperThreads()
        .runForEach(
            pendingSet.listLeaves(),
            pendingSet.getSize(),
            leaf ->
                count.addAndGet(
                    set.countMissing(ValueSet.readLeaf(leaf), 0, (int) leaf.getSize())));
    result.setRaw(row, count.get());
  }

  @Override
  void loadRanges(Iterable<ValueSet> ranges, ValueVector result, int row) {
    long count = 0;
    for (ValueSet range : ranges) {
      count += range.getSize();
    }
    result.setRaw(row, count);
  }
}
