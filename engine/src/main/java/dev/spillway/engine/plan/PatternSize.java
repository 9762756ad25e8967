package dev.spillway.engine.plan;

import com.google.re2j.Pattern;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of compiled regular expressions, which their length does not bound. */
public final class PatternSize {
  private static final Set<ScalarFunction> REGEX_FUNCTIONS =
      Set.of(ScalarFunction.REGEXP, ScalarFunction.REGEXP_EXTRACT, ScalarFunction.REGEXP_REPLACE);

  private static final int PATTERN_BYTES = 2_500;
  private static final int INSTRUCTION_BYTES = 130;

  /** A search can hold the bounds of each group at each instruction. */
  private static final int GROUP_BOUNDS_BYTES = 8;

  /** Each class such as {@code \pL} has its own copy of a table of code points. */
  private static final int UNICODE_CLASS_BYTES = 6_000;

  private PatternSize() {}

  public static long estimateBytes(Pattern pattern) {
    String regex = pattern.pattern();
    long classCount = 0;
    for (int index = 0; index < regex.length() - 1; index++) {
      if (regex.charAt(index) == '\\' && Character.toLowerCase(regex.charAt(++index)) == 'p') {
        classCount++;
      }
    }
    long instructionBytes = INSTRUCTION_BYTES + (long) GROUP_BOUNDS_BYTES * pattern.groupCount();
    return PATTERN_BYTES
        + instructionBytes * pattern.programSize()
        + UNICODE_CLASS_BYTES * classCount;
  }

  /** Compiles each pattern of {@code views}. Equal calls count once, as they are compiled once. */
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
        byteCount += estimateBytes(Pattern.compile(regex));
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
