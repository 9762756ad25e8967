package dev.spillway.sql;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** Compiles the regular expressions of a query, within limits on their cost. */
final class Patterns {
  /** Bounds the time to compile a pattern, and the recursion of the compiler. */
  static final int MAX_LENGTH = 4000;

  /** Bounds the time per character of input, and the recursion of the matcher. */
  static final int MAX_INSTRUCTION_COUNT = 2500;

  /** Ignoring the case of a range visits each of its code points, so it counts as this many. */
  private static final int FOLDED_RANGE_INSTRUCTION_COUNT = 100;

  private static final Pattern IGNORE_CASE_FLAG = Pattern.compile("\\(\\?[msU]*i");
  private static final Pattern WIDE_RANGE_END = Pattern.compile("-(\\\\x\\{|\\\\?[^\\x00-\\xFF])");

  private Patterns() {}

  /** Errors point at argument 1, from which {@code regex} derives. */
  static Pattern compile(Arguments arguments, String regex) {
    if (regex.length() > MAX_LENGTH) {
      throw arguments.createError(
          1,
          "the regular expression has %d characters; the limit is %d"
              .formatted(regex.length(), MAX_LENGTH));
    }
    checkInstructionCount(arguments, countFoldingInstructions(regex));
    try {
      Pattern pattern = Pattern.compile(regex);
      checkInstructionCount(arguments, countInstructions(pattern));
      return pattern;
    } catch (PatternSyntaxException e) {
      throw arguments.createError(
          1, "invalid RE2 regular expression: " + e.getDescription() + " in " + e.getPattern());
    }
  }

  static int countInstructions(Pattern pattern) {
    return pattern.programSize() + countFoldingInstructions(pattern.pattern());
  }

  private static int countFoldingInstructions(String regex) {
    int count = 0;
    if (regex.contains("[") && IGNORE_CASE_FLAG.matcher(regex).find()) {
      for (Matcher ranges = WIDE_RANGE_END.matcher(regex); ranges.find(); ) {
        count += FOLDED_RANGE_INSTRUCTION_COUNT;
      }
    }
    return count;
  }

  private static void checkInstructionCount(Arguments arguments, int count) {
    if (count > MAX_INSTRUCTION_COUNT) {
      throw arguments.createError(
          1,
          "the regular expression compiles to %d instructions; the limit is %d"
              .formatted(count, MAX_INSTRUCTION_COUNT));
    }
  }
}
