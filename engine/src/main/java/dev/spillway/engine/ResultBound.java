package dev.spillway.engine;

import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds what a view needs when its window closes, beyond its table and one copy of it. It must
 * count before the close, because refusing input cannot shrink a closed window.
 *
 * @param memory for ranking
 * @param disk for the output columns. A result is never in memory as a whole
 * @param candidateLimit the groups of one top-k partition that each key group passes on, or 0
 */
record ResultBound(Cost memory, Cost disk, int candidateLimit) {
  static final ResultBound NONE = new ResultBound(new Cost(0, 0), new Cost(0, 0), 0);

  private static final int COMPRESSED_NUMBER_BYTES = 10;

  /** A group can be a top-k partition of its own, with a heap and an entry. */
  private static final int PARTITION_BYTES = 96;

  /** {@code tableFactor} is the number of further copies of the strings in the table. */
  record Cost(double bytesPerGroup, double tableFactor) {
    static Cost of(List<Expression> values, int fixedBytes) {
      LengthBound strings = LengthBound.sum(values);
      long numberBytes =
          COMPRESSED_NUMBER_BYTES
              * values.stream().filter(Expression.Call.class::isInstance).count();
      return new Cost(
          strings.constantBytes() + numberBytes + fixedBytes,
          Math.max(0, strings.getMaxFactor() - 1));
    }

    long computeBytes(long tableBytes, long groupCount) {
      return StateBound.toByteCount(bytesPerGroup * groupCount + tableFactor * tableBytes);
    }
  }

  static ResultBound of(ViewDefinition view) {
    List<Expression> sortKeys =
        view.topK().stream()
            .flatMap(topK -> topK.sortKeys().stream())
            .map(SortKey::expression)
            .filter(Expression.Call.class::isInstance)
            .toList();
    List<Expression> columns =
        Stream.concat(view.outputs().stream(), view.listKeyOutputs().stream())
            .map(NamedExpression::expression)
            .filter(value -> !(value instanceof Expression.Literal))
            .toList();
    boolean hasPartitions = view.topK().isPresent() && view.getDistribution() != Distribution.TOP_K;
    return new ResultBound(
        Cost.of(sortKeys, hasPartitions ? PARTITION_BYTES : 0),
        Cost.of(columns, 0),
        view.getDistribution().isRanked() ? view.topK().map(TopK::limit).orElseThrow() : 0);
  }

  /** Includes the candidates that one owner receives, if all key groups are like this table. */
  StateSize computeSize(OutputState table, int keyGroupCount) {
    long groupCount = table.getKeyCount();
    long tableBytes = table.getMemoryBytes();
    double candidateShare = Math.min(1, (double) candidateLimit / Math.max(1, groupCount));
    return computeSize(
        tableBytes, groupCount, (long) (candidateShare * keyGroupCount * tableBytes));
  }

  /** Returns the size of a table and its result, with {@code otherBytes} of memory. */
  StateSize computeSize(long tableBytes, long groupCount, long otherBytes) {
    long memoryBytes = tableBytes + otherBytes + memory.computeBytes(tableBytes, groupCount);
    return new StateSize(memoryBytes, memoryBytes, disk.computeBytes(tableBytes, groupCount));
  }
}
