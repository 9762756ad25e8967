package dev.spillway.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.PatternSyntaxException;
import dev.spillway.engine.vector.DataException;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexTest {
  private static final int PATTERN_COUNT = 20_000;
  private static final List<String> ATOMS =
      splitWords(
          "a a a b b ab A k 1 - . . \\. \\d \\w \\W \\s \\S ^ $ \\b \\B \\A \\z \\v (?i) { ]");
  private static final List<String> CLASS_ITEMS =
      splitWords("a b A a-k Z-a +-1 - - . & ^ [ ] \\] \\- \\d \\W \\S [:alpha:]");
  private static final List<String> QUANTIFIERS =
      splitWords("* + ? * + ? *? +? ?? {2} {0} {0,1} {0,2} {1,} {1,3}? {01} {,2}");
  private static final List<String> REPLACEMENTS =
      splitWords("x <$0> $1$2 $10 $ $x \\ \\$1 \\\\$1 é\\n");

  @Test
  void backtrackingGivesTheResultsOfRe2() {
    Random random = new Random(1);
    int commonCount = 0;
    for (int index = 0; index < PATTERN_COUNT; index++) {
      String pattern = (random.nextInt(5) == 0 ? "(?i)" : "") + createAlternatives(random, 2);
      Regex expected;
      try {
        expected = new Regex(pattern, false);
      } catch (PatternSyntaxException _) {
        continue;
      }
      if (CommonRegexSyntax.tryAnalyze(pattern) == null) {
        continue;
      }
      commonCount++;
      Regex actual = new Regex(pattern, true);
      for (String replacement : REPLACEMENTS) {
        String input = createInput(random);
        assertThat(describeResults(actual, input, replacement))
            .as("%s in '%s' with the replacement %s", pattern, input, replacement)
            .isEqualTo(describeResults(expected, input, replacement));
      }
    }
    assertThat(commonCount).isGreaterThan(PATTERN_COUNT / 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "([.][0-9]+)+$",
        "(Chrome|Firefox)/[0-9]+",
        "(?:^|&)utm_source=([^&]*)",
        "(?i)^https?://(?:www\\.)?([\\w.-]+)(:(\\d{1,5}))?/.*$"
      })
  void ordinaryPatternsHaveTheCommonSyntax(String pattern) {
    assertThat(CommonRegexSyntax.tryAnalyze(pattern)).isNotNull();
  }

  @Test
  void leadingAlternativesSeeTheTextBeforeTheirMatch() {
    Regex regex = new Regex("(?i)^x|\\b(bot|crawl)", true);

    assertThat(regex.replaceAll("xx robot Bot,crawler", "<$1>"))
        .isEqualTo("<>x robot <Bot>,<crawl>er");
  }

  @Test
  void exponentialBacktrackingEndsWithTheRightResult() {
    String input = "a".repeat(60);
    assertThat(new Regex("a?".repeat(60) + input, true).extractGroup(input, 0)).isEqualTo(input);
    assertThat(new Regex(".*".repeat(30) + "b", true).hasMatch(input)).isFalse();
    // These would backtrack at the end of the input, where no read is counted.
    assertThat(new Regex("a" + "(b*|c*)".repeat(60) + "^", true).hasMatch("a")).isFalse();
    assertThat(new Regex("a" + "(b*)?".repeat(60) + "^", true).hasMatch("a")).isFalse();
  }

  @Test
  void repeatedGroupsDoNotOverflowTheStack() {
    Regex regex = new Regex("^" + "(?:".repeat(20) + "a|bc" + ")".repeat(20) + "+$", true);
    for (int length = 1; length < 100_000; length *= 2) {
      assertThat(regex.hasMatch("a".repeat(length))).isTrue();
    }
  }

  private static String describeResults(Regex regex, String input, String replacement) {
    StringJoiner results = new StringJoiner("|").add(String.valueOf(regex.hasMatch(input)));
    for (int group = 0; group < 5; group++) {
      results.add(regex.extractGroup(input, group));
    }
    try {
      results.add(regex.replaceAll(input, replacement));
    } catch (DataException e) {
      results.add(e.getReason());
    }
    return results.toString();
  }

  private static String createAlternatives(Random random, int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int termCount = random.nextInt(4); termCount > 0; termCount--) {
      int kind = random.nextInt(10);
      if (kind < 3 && depth > 0) {
        pattern
            .append(kind == 0 ? "(?:" : "(")
            .append(createAlternatives(random, depth - 1))
            .append(')');
      } else if (kind == 3) {
        pattern.append(random.nextBoolean() ? "[" : "[^");
        for (int itemCount = random.nextInt(1, 4); itemCount > 0; itemCount--) {
          pattern.append(pickElement(random, CLASS_ITEMS));
        }
        pattern.append(']');
      } else {
        pattern.append(pickElement(random, ATOMS));
      }
      pattern.append(random.nextInt(3) == 0 ? pickElement(random, QUANTIFIERS) : "");
    }
    return pattern + (random.nextInt(4) == 0 ? "|" + createAlternatives(random, depth) : "");
  }

  private static String createInput(Random random) {
    String alphabet =
        pickElement(random, List.of("ab", "aabA1.", "aabAKks1 .-_&^[]", "ab\n\r\u000bé"));
    StringBuilder input = new StringBuilder();
    for (int length = random.nextInt(10); length > 0; length--) {
      input.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return input.toString();
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> splitWords(String text) {
    return List.of(text.split(" ", -1));
  }
}
