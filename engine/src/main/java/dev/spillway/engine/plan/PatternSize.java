package dev.spillway.engine.plan;

import dev.spillway.engine.regex.ParsedRegex;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of compiled regular expressions, which their length does not bound. */
public final class PatternSize {
  private static final Set<ScalarFunction> REGEX_FUNCTIONS =
      Set.of(ScalarFunction.REGEXP, ScalarFunction.REGEXP_EXTRACT, ScalarFunction.REGEXP_REPLACE);

  private PatternSize() {}

  /** Parses each pattern of {@code views}. Equal calls count once, as they are compiled once. */
  public static long estimateBytes(List<ViewDefinition> views) {
    Set<Expression> calls = new HashSet<>();
    long byteCount = 0;
    for (ViewDefinition view : views) {
      byteCount += estimateNewCalls(view.listRecordExpressions(), calls);
      byteCount += estimateNewCalls(view.listGroupExpressions(), calls);
    }
    return byteCount;
  }

  private static long estimateNewCalls(List<Expression> expressions, Set<Expression> calls) {
    long byteCount = 0;
    for (Expression expression : expressions) {
      String regex = findRegex(expression);
      if (regex != null && calls.add(expression)) {
        byteCount += ParsedRegex.parse(regex).estimateBytes();
      }
      byteCount += estimateNewCalls(expression.arguments(), calls);
    }
    return byteCount;
  }

  /** Returns the pattern of {@code expression}, or null unless it calls a function with one. */
  public static @Nullable String findRegex(Expression expression) {
    return expression instanceof Expression.Call call
            && REGEX_FUNCTIONS.contains(call.function())
            && call.arguments().get(1) instanceof Expression.Literal literal
            && literal.value() instanceof String regex
        ? regex
        : null;
  }
}
