package dev.spillway.engine.plan;

import java.util.List;
import java.util.stream.Stream;

/** Finds the calls that can take milliseconds for one row, which must not delay other views. */
public final class ExpensiveCalls {
  private static final int MAX_CHEAP_PADDING_BYTES = 64 << 10;

  /** A search for a shorter string takes about linear time. */
  private static final int MAX_CHEAP_SEARCH_BYTES = 256;

  private ExpensiveCalls() {}

  /**
   * Returns the outermost UDF calls, patterns, long paddings and long searches in {@code roots}.
   */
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
      case POSITION -> mayBeLong(call.arguments().getFirst());
      case REPLACE, SPLIT_INDEX, LTRIM, RTRIM ->
          call.arguments().stream().skip(1).anyMatch(ExpensiveCalls::mayBeLong);
      default -> false;
    };
  }

  private static boolean mayBeLong(Expression search) {
    LengthBound bound = LengthBound.of(search);
    return bound.getMaxFactor() > 0 || bound.constantBytes() > MAX_CHEAP_SEARCH_BYTES;
  }
}
