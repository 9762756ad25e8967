package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/** Reports the work of a built-in function whose time grows with the length of its text. */
final class MeteredFunction implements RowFunction {
  /** The cost of a byte that is parsed or digested, where a copied or searched one costs 1. */
  private static final int PARSED_BYTE_COST = 8;

  private final RowFunction function;
  private final ValueVector[] texts;
  private final int byteCost;
  private final EvaluationProgress progress;

  private MeteredFunction(
      RowFunction function, ValueVector[] texts, int byteCost, EvaluationProgress progress) {
    this.function = function;
    this.texts = texts;
    this.byteCost = byteCost;
    this.progress = progress;
  }

  /** Returns {@code function} itself if the time of {@code call} does not depend on its text. */
  static RowFunction wrap(
      Expression.Call call,
      RowFunction function,
      ValueVector[] texts,
      EvaluationProgress progress) {
    int byteCost = getByteCost(call);
    return byteCost == 0 || Arrays.stream(texts).noneMatch(ValueVector::isText)
        ? function
        : new MeteredFunction(function, texts, byteCost, progress);
  }

  private static int getByteCost(Expression.Call call) {
    return switch (call.function()) {
      case IS_NULL, IN, EQUAL, NOT_EQUAL, STARTS_WITH, ENDS_WITH -> 0;
      case REGEXP, REGEXP_EXTRACT, REGEXP_REPLACE ->
          PARSED_BYTE_COST * RegexFunctions.countInstructions(call);
      case ITEM, FORMAT_NESTED, CARDINALITY, ARRAY_CONTAINS, JSON_VALUE, MD5, SHA256, REVERSE ->
          PARSED_BYTE_COST;
      default -> 1;
    };
  }

  @Override
  public void apply(int row) {
    progress.addWork(0); // The first call of a task can be the slow one.
    try {
      function.apply(row);
    } finally {
      progress.addWork(byteCost * getMaxLength(row));
    }
  }

  private long getMaxLength(int row) {
    long byteCount = 0;
    for (ValueVector text : texts) {
      if (text.isSlice(row)) {
        byteCount = Math.max(byteCount, ByteArena.getLength(text.values[row]));
      }
    }
    return byteCount;
  }
}
