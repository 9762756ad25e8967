package dev.spillway.engine.regex;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches with {@code java.util.regex}, which is several times as fast as {@link LinearSearch}
 * unless it backtracks much. It fails after a number of reads that is linear in the input. See
 * journal/regular-expressions.md.
 */
final class BacktrackingSearch implements RegexSearch {
  private static final int MAX_READS_PER_CHARACTER = 32;

  /** A repeated group takes about a stack frame per character of its pattern and repetition. */
  private static final int MAX_FRAME_COUNT = 2000;

  /** Bounds the recursion of the matcher, and its steps between two reads. */
  private static final int MAX_PATTERN_LENGTH = 500;

  private final Matcher matcher;
  private final int maxInputLength;

  /**
   * {@link Matcher#find} tries each leading alternative at every index. Null where that is faster
   * than this filter.
   */
  private final @Nullable StartFilter startFilter;

  private String input = "";
  private int searchStart;

  private BacktrackingSearch(ParsedRegex regex) {
    matcher =
        Pattern.compile(regex.jdkText)
            .matcher("")
            .useTransparentBounds(true)
            .useAnchoringBounds(false);
    int groupLength = regex.maxRepeatedGroupLength;
    maxInputLength =
        Math.min(
            LinearSearch.getMaxUnlimitedLength(regex),
            groupLength == 0 ? Integer.MAX_VALUE : MAX_FRAME_COUNT / groupLength);
    startFilter =
        regex.root.canBeEmpty() || StartFilter.listFirstSymbols(regex.root).size() < 2
            ? null
            : new StartFilter(regex.root);
  }

  /** Returns null if reads do not bound the time of {@code regex}, or if its groups may differ. */
  static @Nullable BacktrackingSearch tryCreate(ParsedRegex regex) {
    return regex.text.length() > MAX_PATTERN_LENGTH
            || regex.hasAmbiguousEmptyMatch
            || !regex.unreliableGroups.isEmpty()
        ? null
        : new BacktrackingSearch(regex);
  }

  /** Excludes surrogate pairs, because the JDK can find an empty match inside one. */
  boolean supportsInput(String input) {
    return input.length() <= maxInputLength
        && input.codePointCount(0, input.length()) == input.length();
  }

  @Override
  public void setInput(String input) {
    this.input = input;
    searchStart = 0;
    matcher.reset(new MeteredText(input, MAX_READS_PER_CHARACTER * (input.length() + 1L)));
  }

  @Override
  public boolean findNext() {
    if (startFilter == null) {
      return matcher.find();
    }
    int length = input.length();
    int start = startFilter.findCandidate(input, searchStart);
    while (start < length) {
      if (matcher.region(start, length).lookingAt()) {
        searchStart = matcher.end();
        return true;
      }
      start = startFilter.findCandidate(input, start + 1);
    }
    return false;
  }

  @Override
  public int getMatchStart() {
    return matcher.start();
  }

  @Override
  public int getMatchEnd() {
    return matcher.end();
  }

  @Override
  public @Nullable String getGroup(int group) {
    return matcher.group(group);
  }
}
