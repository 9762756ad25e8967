package dev.spillway.engine.plan;

import java.util.List;
import java.util.stream.Stream;

/** Finds the calls that can take milliseconds for one row, which must not delay other views. */
public final class ExpensiveCalls {
  private static final int MAX_CHEAP_PADDING_BYTES = 64 << 10;

  private ExpensiveCalls() {}

  /** Returns the outermost UDF calls, regular expressions and long paddings in {@code roots}. */
  public static Stream<Expression> streamCalls(List<Expression> roots) {
    return roots.stream()
        .flatMap(root -> isExpensive(root) ? Stream.of(root) : streamCalls(root.arguments()));
  }

  private static boolean isExpensive(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return expression instanceof Expression.UdfCall;
    }
    return switch (call.function()) {
      case REGEXP, REGEXP_EXTRACT, REGEXP_REPLACE -> true;
      case LPAD, RPAD -> LengthBound.computeBytes(call, 0, true) > MAX_CHEAP_PADDING_BYTES;
      default -> false;
    };
  }
}
