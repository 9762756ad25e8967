package nexmark;

/** The UDF of Nexmark's q14. */
public final class TextFunctions {
  private TextFunctions() {}

  /** Returns how often the first character of {@code character} occurs in {@code text}. */
  public static long countCharacter(String text, String character) {
    long count = 0;
    if (text != null) {
      for (int index = 0; index < text.length(); index++) {
        if (text.charAt(index) == character.charAt(0)) {
          count++;
        }
      }
    }
    return count;
  }
}
