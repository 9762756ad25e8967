package dev.spillway.engine.regex;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.PatternSyntaxException;

/**
 * A pattern in the syntax of {@code java.util.regex} that can be searched in linear time. A named
 * group may also be written as in Python, {@code (?P<user_id>...)}.
 */
public final class ParsedRegex {
  private static final int PATTERN_BYTES = 2_500;
  private static final int BYTES_PER_PATTERN_CHARACTER = 100;
  private static final int INSTRUCTION_BYTES = 130;

  /** A {@link SymbolMatcher} has a compiled pattern, a matcher and a cache. */
  private static final int CHARACTER_CLASS_BYTES = 1_500;

  /** The JDK tests the members of a class in turn, so this many characters cost one instruction. */
  private static final int CLASS_CHARACTERS_PER_INSTRUCTION = 32;

  // RegexParser sets these fields.
  final String text;
  RegexNode root = new RegexNode.Assertion("", false);

  /** The same pattern with no group names. */
  String jdkText = "";

  int groupCount;
  final Map<String, Integer> groupByName = new HashMap<>();
  final BitSet unreliableGroups = new BitSet();

  /** The distinct patterns of the symbols that match more than one code point. */
  final Set<String> characterClasses = new HashSet<>();

  /**
   * Whether some part matches the empty string in two ways, so backtracking need not read input.
   */
  boolean hasAmbiguousEmptyMatch;

  /** The most characters of a repeated group's text; 0 without such a group. */
  int maxRepeatedGroupLength;

  ParsedRegex(String text) {
    this.text = text;
  }

  /**
   * Throws {@link PatternSyntaxException} if Java refuses {@code text}, or if it is not supported.
   */
  public static ParsedRegex parse(String text) {
    return RegexParser.parse(text);
  }

  public String getText() {
    return text;
  }

  public int getGroupCount() {
    return groupCount;
  }

  /**
   * Returns whether the JDK can report text of an abandoned attempt for {@code group}. It repeats a
   * group of a fixed length without restoring all captures when it backtracks, so {@code
   * (?:(a)b)*c} captures the "a" of "abxc", outside its match. No linear search can reproduce that.
   */
  public boolean isUnreliableGroup(int group) {
    return unreliableGroups.get(group);
  }

  /** Returns a number that is proportional to the work per character of input. */
  public int countInstructions() {
    double count = 1 + root.countInstructions(0);
    for (String characterClass : characterClasses) {
      count += Math.floorDiv(characterClass.length(), CLASS_CHARACTERS_PER_INSTRUCTION);
    }
    return (int) count;
  }

  /** Estimates the memory of a {@link Regex} that has searched. */
  public long estimateBytes() {
    return PATTERN_BYTES
        + (long) BYTES_PER_PATTERN_CHARACTER * text.length()
        + (long) INSTRUCTION_BYTES * countInstructions()
        + (long) CHARACTER_CLASS_BYTES * characterClasses.size();
  }
}
