package dev.spillway.engine.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import org.jspecify.annotations.Nullable;

/** Searches with RE2/J. One match is linear in the input, but all matches can be quadratic. */
final class Re2Search implements RegexSearch {
  /** Character reads times the instructions of the pattern. */
  private static final long MAX_STEP_COUNT = 500_000_000;

  /** The matcher reads a character for its step and for the assertions on both sides. */
  private static final int READS_PER_STEP = 3;

  private final Matcher matcher;
  private final long maxReadCount;
  private final int maxUnmeteredLength;
  private String input = "";

  Re2Search(Pattern pattern) {
    matcher = pattern.matcher("");
    maxReadCount = MAX_STEP_COUNT / pattern.programSize();
    maxUnmeteredLength = (int) Math.sqrt((double) maxReadCount / READS_PER_STEP);
  }

  /** Returns the length up to which no input fails for its cost. */
  int getMaxUnmeteredLength() {
    return maxUnmeteredLength;
  }

  @Override
  public void setInput(String input) {
    this.input = input;
    matcher.reset(
        input.length() <= maxUnmeteredLength ? input : new MeteredText(input, maxReadCount));
  }

  @Override
  public boolean findNext() {
    if (!matcher.find()) {
      return false;
    }
    // After an empty match, RE2/J resumes one UTF-16 unit later, which can be inside a code point.
    int start = matcher.start();
    boolean isInsideCodePoint =
        start < input.length() && Character.isLowSurrogate(input.charAt(start));
    return !isInsideCodePoint || matcher.find(start + 1);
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
