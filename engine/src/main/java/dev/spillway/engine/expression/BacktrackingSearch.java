package dev.spillway.engine.expression;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches with {@code java.util.regex}, which is several times as fast as RE2/J unless it
 * backtracks much. It fails after a number of reads that is linear in the input. See
 * journal/regular-expressions.md.
 */
final class BacktrackingSearch implements RegexSearch {
  private static final int MAX_READS_PER_CHARACTER = 32;

  /** A repeated group takes about a stack frame per character of its pattern and repetition. */
  private static final int MAX_FRAME_COUNT = 2000;

  private final Matcher matcher;
  private final int maxInputLength;

  private BacktrackingSearch(String regex, int maxInputLength) {
    matcher = Pattern.compile(regex).matcher("");
    this.maxInputLength = maxInputLength;
  }

  /** Returns null unless {@code regex} has the {@link CommonRegexSyntax}. */
  static @Nullable BacktrackingSearch tryCreate(String regex, int maxInputLength) {
    OptionalInt groupLength = CommonRegexSyntax.measureRepeatedGroups(regex);
    if (groupLength.isEmpty()) {
      return null;
    }
    return new BacktrackingSearch(
        regex,
        groupLength.getAsInt() == 0
            ? maxInputLength
            : Math.min(maxInputLength, MAX_FRAME_COUNT / groupLength.getAsInt()));
  }

  /** Returns whether a search of {@code input} that does not fail has the result of RE2/J. */
  boolean supportsInput(String input) {
    boolean isSupported = input.length() <= maxInputLength;
    for (int index = 0; isSupported && index < input.length(); index++) {
      isSupported = CommonRegexSyntax.isPrintableAscii(input.charAt(index));
    }
    return isSupported;
  }

  @Override
  public void setInput(String input) {
    matcher.reset(new MeteredText(input, MAX_READS_PER_CHARACTER * (input.length() + 1L)));
  }

  @Override
  public boolean findNext() {
    return matcher.find();
  }

  @Override
  public int getMatchLength() {
    return matcher.end() - matcher.start();
  }

  @Override
  public @Nullable String getGroup(int group) {
    return matcher.group(group);
  }

  @Override
  public void appendReplacement(StringBuilder output, String template) {
    matcher.appendReplacement(output, template);
  }

  @Override
  public void appendTail(StringBuilder output) {
    matcher.appendTail(output);
  }
}
