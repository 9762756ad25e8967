package dev.spillway.sql;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** Compiles the regular expressions of a query, within limits on their cost. */
final class Patterns {
  /** Bounds the time to compile a pattern, and the recursion of the compiler. */
  static final int MAX_LENGTH = 4000;

  /** Bounds the time per character of input, and the recursion of the matcher. */
  static final int MAX_INSTRUCTION_COUNT = 5000;

  private Patterns() {}

  /** Errors point at argument 1, from which {@code regex} derives. */
  static Pattern compile(Arguments arguments, String regex) {
    if (regex.length() > MAX_LENGTH) {
      throw arguments.createError(
          1,
          "the regular expression has %d characters; the limit is %d"
              .formatted(regex.length(), MAX_LENGTH));
    }
    Pattern pattern;
    try {
      pattern = Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw arguments.createError(
          1, "invalid RE2 regular expression: " + e.getDescription() + " in " + e.getPattern());
    }
    if (pattern.programSize() > MAX_INSTRUCTION_COUNT) {
      throw arguments.createError(
          1,
          "the regular expression compiles to %d instructions; the limit is %d"
              .formatted(pattern.programSize(), MAX_INSTRUCTION_COUNT));
    }
    return pattern;
  }
}
