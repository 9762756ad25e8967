package dev.spillway.engine.expression;

import dev.spillway.engine.vector.DataException;

/**
 * The input of a regular expression, which fails a match that reads it too often. One match is
 * linear in the input, but finding all matches can be quadratic.
 */
final class MeteredText implements CharSequence {
  /** Character reads times the instructions of the pattern. */
  private static final long MAX_STEP_COUNT = 500_000_000;

  /** The matcher reads a character for its step and for the assertions on both sides. */
  private static final int READS_PER_STEP = 3;

  private final String text;
  private long remainingReadCount;

  private MeteredText(String text, long maxReadCount) {
    this.text = text;
    remainingReadCount = maxReadCount;
  }

  /** Returns {@code text} itself if it is too short to reach the limit. */
  static CharSequence wrap(String text, int instructionCount) {
    long maxReadCount = MAX_STEP_COUNT / instructionCount;
    return (long) READS_PER_STEP * text.length() * text.length() <= maxReadCount
        ? text
        : new MeteredText(text, maxReadCount);
  }

  @Override
  public char charAt(int index) {
    if (--remainingReadCount < 0) {
      throw new DataException(
          "the regular expression is too slow for a string of " + text.length() + " characters");
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
