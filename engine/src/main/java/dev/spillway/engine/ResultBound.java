package dev.spillway.engine;

import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Bounds what a view needs when its window closes, beyond its table and one copy of it. It must
 * count before the close, because refusing input cannot shrink a closed window.
 *
 * @param memory for ranking
 * @param disk for the output columns. A result is never in memory as a whole
 * @param candidateLimit the groups of one top-k partition that each key group passes on, or 0
 * @param maxRowCount the most rows of one window
 */
record ResultBound(Cost memory, Cost disk, int candidateLimit, long maxRowCount) {
  static final ResultBound NONE = new ResultBound(new Cost(0, 0), new Cost(0, 0), 0, 0);

  private static final int COMPRESSED_NUMBER_BYTES = 10;

  /** The punctuation of a JSON member, and the text of a number or a timestamp. */
  private static final int MEMBER_BYTES = 32;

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
    boolean isOverallTopK = view.getDistribution() == Distribution.TOP_K;
    boolean hasPartitions = view.topK().isPresent() && !isOverallTopK;
    int candidateLimit =
        view.getDistribution().isRanked() ? view.topK().map(TopK::limit).orElseThrow() : 0;
    return new ResultBound(
        Cost.of(sortKeys, hasPartitions ? PARTITION_BYTES : 0),
        computeDiskCost(view),
        candidateLimit,
        isOverallTopK ? candidateLimit : Long.MAX_VALUE);
  }

  /**
   * Names and literals are the same in each row, so a compressed batch stores them once. The longer
   * the rows are, the fewer of them share that copy.
   */
  private static Cost computeDiskCost(ViewDefinition view) {
    List<NamedExpression> members =
        Stream.concat(view.outputs().stream(), view.listKeyOutputs().stream()).toList();
    List<Expression> values =
        members.stream()
            .map(NamedExpression::expression)
            .filter(value -> !(value instanceof Expression.Literal))
            .toList();
    // The table covers the first output of each key and aggregate.
    List<Expression> references =
        view.outputs().stream()
            .map(NamedExpression::expression)
            .filter(value -> value.arguments().isEmpty() && !(value instanceof Expression.Literal))
            .toList();
    int repeatedCount = references.size() - Set.copyOf(references).size();
    Cost variable = Cost.of(values, COMPRESSED_NUMBER_BYTES * repeatedCount);
    double constantBytes = members.stream().mapToDouble(ResultBound::countConstantBytes).sum();
    double rowBytes = constantBytes + MEMBER_BYTES * members.size() + variable.bytesPerGroup;
    double batchBytes = RecordBatchWriter.TARGET_BATCH_BYTES;
    return new Cost(
        variable.bytesPerGroup + constantBytes * Math.min(1, rowBytes / batchBytes),
        variable.tableFactor
            + LengthBound.sum(values).getMaxFactor() * Math.min(1, constantBytes / batchBytes));
  }

  /**
   * Returns the length in a row of {@code member}'s name, and of its value if that is a literal.
   */
  private static long countConstantBytes(NamedExpression member) {
    String text =
        member.expression() instanceof Expression.Literal(_, var value)
            ? member.name() + (value instanceof BigDecimal number ? number.toPlainString() : value)
            : member.name();
    long byteCount = 0;
    for (byte character : text.getBytes(StandardCharsets.UTF_8)) {
      byteCount += JsonOutput.countEscapedBytes(character);
    }
    return byteCount;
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
    return new StateSize(
        memoryBytes, memoryBytes, disk.computeBytes(tableBytes, Math.min(groupCount, maxRowCount)));
  }
}
