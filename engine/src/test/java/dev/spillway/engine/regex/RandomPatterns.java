package dev.spillway.engine.regex;

import java.util.List;
import java.util.Random;

/** Generates short patterns, not all of them valid, and texts that they often match. */
final class RandomPatterns {
  private static final List<String> COMMON_ATOMS = splitWords("a a a b b ab . . \\w [ab] ^ $");
  private static final List<String> RARE_ATOMS =
      splitWords(
          """
          A k 1 - ß ßß é É σ i 😀 \\. \\d \\W \\s \\S \\h \\v \\V \\n \\r \\t \\cJ \\012 \\0141 \\x61 \\x{1F600} \
          \\u00e9 \\uD83D\\uDE00 \\uD83D \\pL \\PL \\p{Lu} \\p{IsGreek} \\p{Alpha} \\p{Lower} \\N{HYPHEN-MINUS} \
          \\Qa.\\E \\Q\\E \\Q\\\\E \\\\ \\Q \\b \\b \\B \\A \\z \\Z \\G \\R \\1 { } ] \
          (?i) (?iu) (?m) (?s) (?d) (?U) (?-i) (?-u) (?x)""");
  private static final List<String> CLASS_ITEMS =
      splitWords(
          """
          a b A é 😀 a-k Z-a +-1 - - . & && && ^ [ ] [ab] [^b] \\] \\- \\d \\W \\S \\n \\pL \\c] \\Q]\\E \
          \\x{80}-\\x{FFFF} [:alpha:]""");
  private static final List<String> GROUP_STARTS =
      splitWords("( ( ( ( ( (?: (?: (?: (?i: (?m: (?s: (?<name> (?= (?>");
  private static final List<String> QUANTIFIERS =
      splitWords(
          "* + ? * + ? * + ? *? +? ?? {2} {0} {1} {0,1} {0,2} {2,} {1,3}? {2,}? {01} *+ {2}{2}");
  private static final List<String> FLAGS = splitWords("(?i) (?iu) (?m) (?s) (?md) (?U) (?iU)");
  private static final List<String> ALPHABETS =
      List.of(
          "ab",
          "ab",
          "aabA1.",
          "aabAKks1 .-_&^[]\\",
          "ab\n\r",
          "aab\n\r\u000b\u0085\u2028\t",
          "aéÉßẞσςΣKiİı\u0301 ",
          "ab😀𠮷é \n");

  private final Random random;

  RandomPatterns(Random random) {
    this.random = random;
  }

  String createPattern() {
    return (random.nextInt(3) == 0 ? pickElement(FLAGS) : "") + createAlternatives(3);
  }

  String createInput() {
    int[] alphabet = pickElement(ALPHABETS).codePoints().toArray();
    StringBuilder input = new StringBuilder();
    for (int length = random.nextInt(9); length > 0; length--) {
      input.appendCodePoint(alphabet[random.nextInt(alphabet.length)]);
    }
    return input.toString();
  }

  private String createAlternatives(int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int termCount = random.nextInt(4); termCount > 0; termCount--) {
      int kind = random.nextInt(10);
      boolean isGroup = kind < 3 && depth > 0;
      if (isGroup) {
        pattern.append(pickElement(GROUP_STARTS)).append(createAlternatives(depth - 1)).append(')');
      } else if (kind == 3) {
        pattern.append(random.nextBoolean() ? "[" : "[^");
        for (int itemCount = random.nextInt(1, 5); itemCount > 0; itemCount--) {
          pattern.append(pickElement(CLASS_ITEMS));
        }
        pattern.append(']');
      } else {
        pattern.append(pickElement(kind < 6 ? RARE_ATOMS : COMMON_ATOMS));
      }
      pattern.append(random.nextInt(isGroup ? 2 : 3) == 0 ? pickElement(QUANTIFIERS) : "");
    }
    return pattern + (random.nextInt(4) == 0 ? "|" + createAlternatives(depth) : "");
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> splitWords(String text) {
    return List.of(text.split(" ", -1));
  }
}
