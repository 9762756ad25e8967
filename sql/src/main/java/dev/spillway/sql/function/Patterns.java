package dev.spillway.sql.function;

import dev.spillway.engine.regex.ParsedRegex;
import java.util.regex.PatternSyntaxException;

/** Checks the regular expressions of a query, and the limits on their cost. */
public final class Patterns {
  /** Bounds the time to compile a pattern, and the recursion of the compiler. */
  static final int MAX_LENGTH = 4000;

  /** Bounds the time per character of input. */
  public static final int MAX_INSTRUCTION_COUNT = 2500;

  private Patterns() {}

  /** Errors point at argument 1, from which {@code regex} derives. */
  static ParsedRegex parse(Arguments arguments, String regex) {
    if (regex.length() > MAX_LENGTH) {
      throw arguments.createError(
          1,
          "the regular expression has %d characters; the limit is %d"
              .formatted(regex.length(), MAX_LENGTH));
    }
    ParsedRegex parsed;
    try {
      parsed = ParsedRegex.parse(regex);
    } catch (PatternSyntaxException e) {
      throw arguments.createError(
          1, "invalid regular expression " + regex + ": " + e.getDescription());
    }
    if (parsed.countInstructions() > MAX_INSTRUCTION_COUNT) {
      throw arguments.createError(
          1,
          "the regular expression compiles to %d instructions; the limit is %d"
              .formatted(parsed.countInstructions(), MAX_INSTRUCTION_COUNT));
    }
    return parsed;
  }

  /** Refuses to read a group whose value could differ from Java's. */
  static void checkGroup(Arguments arguments, ParsedRegex regex, int group) {
    if (regex.isUnreliableGroup(group)) {
      throw arguments.createError(
          1,
          ("group %d is captured inside a repeated group of a fixed length, where Java can return the"
                  + " text of a failed attempt; write the last repetition out, as in (?:ab)*(a)b")
              .formatted(group));
    }
  }
}
