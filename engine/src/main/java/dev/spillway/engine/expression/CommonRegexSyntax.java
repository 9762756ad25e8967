package dev.spillway.engine.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the RE2 patterns for which {@code java.util.regex} finds the same matches and groups
 * in printable ASCII. No part of such a pattern matches the empty string in two ways, so a
 * backtracking search takes few steps between two reads of its input.
 */
final class CommonRegexSyntax {
  /** Bounds the recursion of this parser and of the matcher. */
  private static final int MAX_LENGTH = 500;

  private static final String CLASS_CHARACTER = "(?:[^-\\[\\]\\\\^]|\\\\\\p{Punct})";
  private static final String NAMED_CLASS = "\\\\[dswDSW]";
  private static final String COUNT = "(?:0|[1-9][0-9]*)";

  private static final Pattern CHARACTER =
      Pattern.compile(
          "[^\\\\\\[\\](){}|*+?^$]|\\\\\\p{Punct}|%2$s|\\[\\^?-?(?:%1$s(?:-%1$s)?|%2$s)++-?\\]"
              .formatted(CLASS_CHARACTER, NAMED_CLASS));
  private static final Pattern FLAGS = Pattern.compile("\\(\\?[is]+\\)");
  private static final Pattern ASSERTION = Pattern.compile("\\$|\\\\[bBz]");
  private static final Pattern INPUT_START = Pattern.compile("\\^|\\\\A");
  private static final Pattern OPTION = Pattern.compile("\\?\\??");

  /** Excludes a maximum of 0, for which RE2/J can report a group as empty and not as absent. */
  private static final Pattern REPETITION =
      Pattern.compile("(?:[*+]|\\{(?!0(?:,0)?\\})%1$s(?:,%1$s?)?\\})\\??".formatted(COUNT));

  private final String regex;
  private final List<String> firstCharacters = new ArrayList<>();
  private int position;
  private int captureCount;
  private int maxRepeatedGroupLength;
  private boolean isCommon = true;

  /**
   * What a search needs to know about a pattern.
   *
   * @param maxRepeatedGroupLength 0 without a repeated group
   * @param firstCharacterRegex matches the first character of each match that starts past index 0.
   *     Null unless the pattern starts with alternatives, none of which is empty
   */
  record Analysis(int maxRepeatedGroupLength, @Nullable String firstCharacterRegex) {}

  private CommonRegexSyntax(String regex) {
    this.regex = regex;
  }

  /** Returns null if {@code regex}, which RE2 must accept, is outside the common syntax. */
  static @Nullable Analysis tryAnalyze(String regex) {
    if (regex.length() > MAX_LENGTH
        || regex.contains("&&")
        || !regex.chars().allMatch(CommonRegexSyntax::isPrintableAscii)) {
      return null;
    }
    CommonRegexSyntax parser = new CommonRegexSyntax(regex);
    parser.trySkip(FLAGS);
    String flags = regex.substring(0, parser.position);
    boolean canBeEmpty = parser.parseAlternatives(/* canBeFirst= */ true);
    if (!parser.isCommon) {
      return null;
    }
    return new Analysis(
        parser.maxRepeatedGroupLength,
        canBeEmpty || parser.firstCharacters.size() < 2
            ? null
            : flags + String.join("|", parser.firstCharacters));
  }

  static boolean isPrintableAscii(int character) {
    return character >= ' ' && character <= '~';
  }

  /**
   * Each parse method returns whether its part can match the empty string. {@code canBeFirst}
   * states that the part can begin a match that starts past index 0.
   */
  private boolean parseAlternatives(boolean canBeFirst) {
    int emptyCount = 0;
    do {
      boolean canBeEmpty = true;
      boolean isAnchored = false;
      while (isCommon && position < regex.length() && "|)".indexOf(regex.charAt(position)) < 0) {
        if (trySkip(INPUT_START)) {
          isAnchored = true;
        } else if (!trySkip(ASSERTION)) {
          canBeEmpty &= parseTerm(canBeFirst && canBeEmpty && !isAnchored);
        }
      }
      emptyCount += canBeEmpty ? 1 : 0;
    } while (trySkip("|"));
    isCommon &= emptyCount <= 1;
    return emptyCount > 0;
  }

  private boolean parseTerm(boolean canBeFirst) {
    int start = position;
    boolean isGroup = trySkip("(");
    if (isGroup && !trySkip("?:")) {
      captureCount++;
    }
    int outerCaptureCount = captureCount;
    boolean canBeEmpty = isGroup && parseAlternatives(canBeFirst);
    isCommon &= isGroup ? trySkip(")") : trySkip(CHARACTER);
    if (canBeFirst && !isGroup) {
      firstCharacters.add(regex.substring(start, position));
    }
    if (trySkip(OPTION)) {
      isCommon &= !canBeEmpty;
      return true;
    }
    boolean isOptional = regex.startsWith("*", position) || regex.startsWith("{0", position);
    if (trySkip(REPETITION)) {
      // The JDK does not always reset a capture inside a repetition when it backtracks.
      isCommon &= !canBeEmpty && captureCount == outerCaptureCount;
      maxRepeatedGroupLength = Math.max(maxRepeatedGroupLength, isGroup ? position - start : 0);
      return isOptional;
    }
    return canBeEmpty;
  }

  private boolean trySkip(String token) {
    boolean isFound = regex.startsWith(token, position);
    position += isFound ? token.length() : 0;
    return isFound;
  }

  private boolean trySkip(Pattern token) {
    Matcher matcher = token.matcher(regex).region(position, regex.length());
    return matcher.lookingAt() && trySkip(matcher.group());
  }
}
