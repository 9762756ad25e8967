package dev.spillway.engine.aggregate;

import dev.spillway.engine.aggregate.values.ValueSet;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.util.StringJoiner;
import java.util.function.LongUnaryOperator;

/**
 * PERCENTILE and APPROX_PERCENTILE, from the count of each value. One state serves all fractions.
 *
 * <p>The approximate form first rounds each value to 7 significant bits, which changes it by less
 * than 2^-7, or 0.8%. That is a DDSketch with 64 fixed buckets per power of two. No bucket depends
 * on other values, so neither does the result on the order of merging.
 */
final class PercentileAccumulator extends ValueSetAccumulator {
  /** The bits of a double's fraction that a bucket omits. */
  private static final int DROPPED_BITS = 46;

  private static final long MAX_BUCKET = Double.doubleToLongBits(Double.MAX_VALUE) >> DROPPED_BITS;

  private final Aggregate aggregate;
  private final DataType argumentType;
  private final boolean isApproximate;

  PercentileAccumulator(Aggregate aggregate) {
    super(true, false, false);
    this.aggregate = aggregate;
    argumentType = aggregate.argument().type();
    isApproximate = aggregate.function() == AggregateFunction.APPROX_PERCENTILE;
  }

  @Override
  public SlidingAccumulator createSliding() {
    return new PercentileAccumulator(aggregate);
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        long sortable = KeyEncoding.toSortable(argumentType, input.values[row]);
        addValue(groupByRow[row], isApproximate ? toBucket(sortable) : sortable);
      }
    }
  }

  /** {@code sortable} is the bits of a double's magnitude, with the double's sign. */
  private static long toBucket(long sortable) {
    long rounded = (Math.abs(sortable) + (1L << (DROPPED_BITS - 1))) >> DROPPED_BITS;
    return Long.signum(sortable) * Math.min(rounded, MAX_BUCKET);
  }

  private double toValue(long key) {
    if (argumentType.kind() != TypeKind.DOUBLE) {
      return BigDecimal.valueOf(key, argumentType.scale()).doubleValue();
    }
    long sortable = isApproximate ? key << DROPPED_BITS : key;
    return Double.longBitsToDouble(KeyEncoding.fromSortable(argumentType, sortable));
  }

  @Override
  protected void loadSets(ValueSet set, ValueSet pendingSet, ValueVector result, int row) {
    long totalCount = set.getTotalCount() + pendingSet.getTotalCount();
    interpolate(totalCount, rank -> selectKey(set, pendingSet, rank), result, row);
  }

  @Override
  protected void loadRanges(Iterable<ValueSet> ranges, ValueVector result, int row) {
    long totalCount = 0;
    for (ValueSet range : ranges) {
      totalCount += range.getTotalCount();
    }
    interpolate(totalCount, rank -> selectKey(ranges, rank), result, row);
  }

  /** {@code selectKey} returns the key of a rank from 1 to {@code totalCount}. */
  private void interpolate(
      long totalCount, LongUnaryOperator selectKey, ValueVector result, int row) {
    if (totalCount <= 0) {
      result.setNull(row);
      return;
    }
    StringJoiner array = new StringJoiner(",", "[", "]");
    for (double fraction : aggregate.fractions()) {
      double position = fraction * (totalCount - 1) + 1;
      long lowerRank = (long) position;
      double lower = toValue(selectKey.applyAsLong(lowerRank));
      double upperWeight = position - lowerRank;
      double upper = upperWeight == 0 ? lower : toValue(selectKey.applyAsLong(lowerRank + 1));
      double value = lower == upper ? lower : (1 - upperWeight) * lower + upperWeight * upper;
      array.add(Double.toString(value));
    }
    result.setString(row, array.toString());
  }

  /** Returns the lowest key at which the counts of both sets together reach {@code rank}. */
  private static long selectKey(ValueSet set, ValueSet otherSet, long rank) {
    ValueSet first = set.getSize() > 0 ? set : otherSet;
    ValueSet second = otherSet.getSize() > 0 ? otherSet : set;
    long low = Math.min(first.getFirstKey(), second.getFirstKey());
    long high = Math.max(first.getLastKey(), second.getLastKey());
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (set.countAtMost(middle) + otherSet.countAtMost(middle) >= rank) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static long selectKey(Iterable<ValueSet> ranges, long rank) {
    long remainingRank = rank;
    long lastKey = 0;
    for (ValueSet range : ranges) {
      if (remainingRank <= range.getTotalCount()) {
        return selectKey(range, ValueSet.createEmptySet(), remainingRank);
      }
      remainingRank -= range.getTotalCount();
      lastKey = range.getLastKey();
    }
    return lastKey;
  }
}
