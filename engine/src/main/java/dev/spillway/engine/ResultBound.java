package dev.spillway.engine;

import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the memory and disk space that a view needs when its window closes, beyond its table and
 * one copy of it. It must count before the close, because refusing input cannot shrink a closed
 * window.
 *
 * @param bytesPerGroup for computed columns and sort keys
 * @param tableFactor further copies of the strings in the table
 * @param candidateLimit the groups of one top-k partition that each key group passes on, or 0
 */
record ResultBound(double bytesPerGroup, double tableFactor, int candidateLimit) {
  static final ResultBound NONE = new ResultBound(0, 0, 0);

  private static final int COMPRESSED_NUMBER_BYTES = 10;

  /** A group can be a top-k partition of its own, with a heap and an entry. */
  private static final int PARTITION_BYTES = 96;

  static ResultBound of(ViewDefinition view) {
    List<Expression> values = new ArrayList<>();
    view.topK().stream()
        .flatMap(topK -> topK.sortKeys().stream())
        .map(SortKey::expression)
        .filter(Expression.Call.class::isInstance)
        .forEach(values::add);
    view.outputs().forEach(output -> values.add(output.expression()));
    values.removeIf(Expression.Literal.class::isInstance);
    LengthBound strings = LengthBound.sum(values);
    long numberBytes =
        COMPRESSED_NUMBER_BYTES * values.stream().filter(Expression.Call.class::isInstance).count();
    boolean hasPartitions = view.topK().isPresent() && view.getDistribution() != Distribution.TOP_K;
    return new ResultBound(
        strings.constantBytes() + numberBytes + (hasPartitions ? PARTITION_BYTES : 0),
        Math.max(0, strings.getMaxFactor() - 1),
        view.getDistribution().isRanked() ? view.topK().map(TopK::limit).orElseThrow() : 0);
  }

  /** Includes the candidates that one owner receives, if all key groups are like this table. */
  long computeBytes(OutputState table, int keyGroupCount) {
    long groupCount = table.getKeyCount();
    if (groupCount == 0) {
      return 0;
    }
    double candidateShare = Math.min(1, (double) candidateLimit / groupCount);
    return StateBound.toByteCount(
        bytesPerGroup * groupCount
            + (tableFactor + candidateShare * keyGroupCount) * table.getMemoryBytes());
  }
}
