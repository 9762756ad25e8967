package dev.spillway.engine.regex;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The replacement of REGEXP_REPLACE. {@code $1} and <code>${name}</code> stand for a group, which
 * is empty if it took no part in the match. A backslash escapes only a dollar sign.
 */
public final class RegexReplacement {
  /** The most characters that the replacements may add to one input. */
  public static final int MAX_GROWTH = 1 << 20;

  private final String text;

  /** The text before each element of {@link #groups}, and after the last. */
  private final List<String> literals = new ArrayList<>();

  private final List<Integer> groups = new ArrayList<>();

  /** Throws {@link RegexException} if {@code text} names a group that the pattern lacks. */
  public RegexReplacement(String text, ParsedRegex regex) {
    this.text = text;
    StringBuilder literal = new StringBuilder();
    int index = 0;
    while (index < text.length()) {
      boolean isNamed = text.startsWith("${", index);
      if (isNamed || (text.charAt(index) == '$' && getDigit(index + 1) >= 0)) {
        literals.add(literal.toString());
        literal.setLength(0);
        index =
            isNamed
                ? parseName(index + 2, regex.groupByName)
                : parseNumber(index + 1, regex.groupCount);
      } else {
        index += text.startsWith("\\$", index) ? 1 : 0;
        literal.append(text.charAt(index++));
      }
    }
    literals.add(literal.toString());
  }

  /** Returns the numbers of the groups that the text names. */
  public List<Integer> getGroups() {
    return groups;
  }

  boolean hasText(String otherText) {
    return text.equals(otherText);
  }

  /**
   * Appends the replacement of the current match. The growth over {@code inputLength} is limited.
   */
  void appendTo(StringBuilder output, RegexSearch search, int inputLength) {
    for (int index = 0; index < literals.size(); index++) {
      output.append(literals.get(index));
      if (index < groups.size()) {
        output.append(Objects.requireNonNullElse(search.getGroup(groups.get(index)), ""));
      }
      if (output.length() - inputLength > MAX_GROWTH) {
        throw new RegexException("string result is longer than " + MAX_GROWTH);
      }
    }
  }

  /** Takes as many digits as name a group, and returns the index after them. */
  private int parseNumber(int start, int groupCount) {
    int group = getDigit(start);
    if (group > groupCount) {
      throw createException("the pattern has no group " + group);
    }
    int end = start + 1;
    while (getDigit(end) >= 0 && 10 * group + getDigit(end) <= groupCount) {
      group = 10 * group + getDigit(end++);
    }
    groups.add(group);
    return end;
  }

  /** Returns the index after the closing brace. */
  private int parseName(int start, Map<String, Integer> groupByName) {
    int end = text.indexOf('}', start);
    if (end < 0) {
      throw createException("a group name lacks its closing brace");
    }
    Integer group = groupByName.get(text.substring(start, end));
    if (group == null) {
      throw createException("the pattern has no group " + text.substring(start, end));
    }
    groups.add(group);
    return end + 1;
  }

  /** Returns the value of the ASCII digit at {@code index}, or -1. */
  private int getDigit(int index) {
    return index < text.length() ? "0123456789".indexOf(text.charAt(index)) : -1;
  }

  private RegexException createException(String reason) {
    return new RegexException("invalid replacement '" + text + "': " + reason);
  }
}
