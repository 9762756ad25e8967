package dev.spillway.engine.expression;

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

  private static final int ASCII_SIZE = 128;

  private final Matcher matcher;
  private final int maxInputLength;

  /**
   * By character: whether a match that starts past index 0 can begin with it. {@link Matcher#find}
   * tries each leading alternative at every index. Null where it is faster than this filter.
   */
  private final boolean @Nullable [] canBeFirst;

  private String input = "";
  private int searchStart;

  private BacktrackingSearch(
      String regex, CommonRegexSyntax.Analysis analysis, int maxInputLength) {
    matcher =
        Pattern.compile(regex).matcher("").useTransparentBounds(true).useAnchoringBounds(false);
    int groupLength = analysis.maxRepeatedGroupLength();
    this.maxInputLength =
        groupLength == 0 ? maxInputLength : Math.min(maxInputLength, MAX_FRAME_COUNT / groupLength);
    String firstCharacterRegex = analysis.firstCharacterRegex();
    canBeFirst = firstCharacterRegex == null ? null : createCharacterTable(firstCharacterRegex);
  }

  private static boolean[] createCharacterTable(String characterRegex) {
    Matcher characterMatcher = Pattern.compile(characterRegex).matcher("");
    boolean[] table = new boolean[ASCII_SIZE];
    for (char character = 0; character < ASCII_SIZE; character++) {
      table[character] = characterMatcher.reset(String.valueOf(character)).matches();
    }
    return table;
  }

  /** Returns null unless {@code regex} has the {@link CommonRegexSyntax}. */
  static @Nullable BacktrackingSearch tryCreate(String regex, int maxInputLength) {
    CommonRegexSyntax.Analysis analysis = CommonRegexSyntax.tryAnalyze(regex);
    return analysis == null ? null : new BacktrackingSearch(regex, analysis, maxInputLength);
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
    this.input = input;
    searchStart = 0;
    matcher.reset(new MeteredText(input, MAX_READS_PER_CHARACTER * (input.length() + 1L)));
  }

  @Override
  public boolean findNext() {
    if (canBeFirst == null) {
      return matcher.find();
    }
    int length = input.length();
    for (int start = searchStart; start < length; start++) {
      if ((start == 0 || canBeFirst[input.charAt(start)])
          && matcher.region(start, length).lookingAt()) {
        searchStart = matcher.end();
        return true;
      }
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
