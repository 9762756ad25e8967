package dev.spillway.sql.function;

import static dev.spillway.sql.function.Expressions.callBoolean;
import static dev.spillway.sql.function.Expressions.createString;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lowers LIKE to a plain string search where the pattern allows, else to a regular expression. */
final class LikePattern {
  private static final int NO_ESCAPE = -1;
  private static final String METACHARACTERS = "\\.+*?()|[]{}^$";

  private final StringBuilder regex = new StringBuilder();

  /** The literal text around the wildcards: one more element than there are wildcards. */
  private final List<StringBuilder> segments = new ArrayList<>(List.of(new StringBuilder()));

  private boolean hasUnderscore;

  private LikePattern(Arguments arguments) {
    int escape = getEscape(arguments);
    int[] codePoints = arguments.getStringLiteral(1).codePoints().toArray();
    for (int index = 0; index < codePoints.length; index++) {
      int codePoint = codePoints[index];
      if (codePoint == escape) {
        index++;
        if (index == codePoints.length
            || (codePoints[index] != escape && !isWildcard(codePoints[index]))) {
          throw arguments.createError(1, "the escape character must precede %, _ or itself");
        }
        appendLiteral(codePoints[index]);
      } else if (isWildcard(codePoint)) {
        regex.append(codePoint == '%' ? ".*" : ".");
        hasUnderscore |= codePoint == '_';
        segments.add(new StringBuilder());
      } else {
        appendLiteral(codePoint);
      }
    }
  }

  /** The arguments are (text, pattern) or (text, pattern, escape). */
  static Expression lower(Arguments arguments, boolean ignoresCase) {
    Expression text = arguments.getString(0);
    LikePattern pattern = new LikePattern(arguments);
    Expression search = ignoresCase || pattern.hasUnderscore ? null : pattern.findPlainSearch(text);
    if (search != null) {
      return search;
    }
    String flags = ignoresCase ? "(?ius)" : "(?s)";
    String regex = Patterns.parse(arguments, flags + "^" + pattern.regex + "\\z").getText();
    return callBoolean(ScalarFunction.REGEXP, text, createString(regex));
  }

  private @Nullable Expression findPlainSearch(Expression text) {
    String first = segments.getFirst().toString();
    String last = segments.getLast().toString();
    if (segments.size() == 1) {
      return callBoolean(ScalarFunction.EQUAL, text, createString(first));
    }
    if (segments.size() == 2 && last.isEmpty()) {
      return callBoolean(ScalarFunction.STARTS_WITH, text, createString(first));
    }
    if (segments.size() == 2 && first.isEmpty()) {
      return callBoolean(ScalarFunction.ENDS_WITH, text, createString(last));
    }
    if (segments.size() == 3 && first.isEmpty() && last.isEmpty()) {
      Expression infix = createString(segments.get(1).toString());
      return callBoolean(
          ScalarFunction.GREATER_THAN,
          Expressions.call(DataType.INT, ScalarFunction.POSITION, infix, text),
          new Literal(DataType.INT, 0L));
    }
    return null;
  }

  private void appendLiteral(int codePoint) {
    regex.append(METACHARACTERS.indexOf(codePoint) < 0 ? "" : "\\").appendCodePoint(codePoint);
    segments.getLast().appendCodePoint(codePoint);
  }

  private static boolean isWildcard(int codePoint) {
    return codePoint == '%' || codePoint == '_';
  }

  private static int getEscape(Arguments arguments) {
    if (arguments.size() < 3) {
      return NO_ESCAPE;
    }
    String escape = arguments.getStringLiteral(2);
    if (escape.codePointCount(0, escape.length()) != 1) {
      throw arguments.createError(2, "ESCAPE must be one character, but is '" + escape + "'");
    }
    return escape.codePointAt(0);
  }
}
