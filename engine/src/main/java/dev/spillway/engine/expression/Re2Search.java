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
    matcher.reset(
        input.length() <= maxUnmeteredLength ? input : new MeteredText(input, maxReadCount));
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
