package dev.spillway.engine.regex;

/** The input of a regular expression, which fails a search that reads it too often. */
final class MeteredText implements CharSequence {
  private final String text;
  private long remainingReadCount;

  MeteredText(String text, long maxReadCount) {
    this.text = text;
    remainingReadCount = maxReadCount;
  }

  static RegexException createException(int inputLength) {
    return new RegexException(
        "the regular expression is too slow for a string of " + inputLength + " characters");
  }

  @Override
  public char charAt(int index) {
    if (--remainingReadCount < 0) {
      throw createException(text.length());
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
