package dev.spillway.engine.regex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegexTest {
  private static final int INPUTS_PER_PATTERN = 12;

  /** {@code -Dregex.seed} and {@code -Dregex.patternCount} select other patterns. */
  @Test
  void acceptedPatternsHaveTheResultsOfTheJdk() {
    RandomPatterns generator = new RandomPatterns(new Random(Long.getLong("regex.seed", 1)));
    int patternCount = Integer.getInteger("regex.patternCount", 40_000);
    int acceptedCount = 0;
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < patternCount && differences.size() < 20; index++) {
      ParsedRegex parsed;
      try {
        parsed = ParsedRegex.parse(generator.createPattern());
      } catch (PatternSyntaxException _) {
        continue;
      }
      acceptedCount++;
      Pattern expected = Pattern.compile(parsed.getText());
      List<Regex> searches = List.of(new Regex(parsed), new Regex(parsed, null));
      assertThat(parsed.getGroupCount()).isEqualTo(expected.matcher("").groupCount());
      for (int round = 0; round < INPUTS_PER_PATTERN; round++) {
        compareResults(parsed, searches, expected, generator.createInput(), differences);
      }
    }
    assertThat(differences).isEmpty();
    assertThat(acceptedCount).isGreaterThan(patternCount / 2);
  }

  private static void compareResults(
      ParsedRegex parsed,
      List<Regex> searches,
      Pattern jdk,
      String input,
      List<String> differences) {
    List<MatchResult> matches = jdk.matcher(input).results().toList();
    if (matches.stream().anyMatch(match -> splitsSurrogatePair(input, match.start()))) {
      return;
    }
    int[] groups =
        IntStream.rangeClosed(0, parsed.getGroupCount())
            .filter(group -> !parsed.isUnreliableGroup(group))
            .toArray();
    StringBuilder replacement = new StringBuilder();
    List<String> expected = new ArrayList<>(List.of(String.valueOf(!matches.isEmpty())));
    for (int group : groups) {
      replacement.append("<$").append(group).append('>');
      expected.add(String.valueOf(matches.isEmpty() ? null : matches.getFirst().group(group)));
    }
    expected.add(jdk.matcher(input).replaceAll(replacement.toString()));
    for (Regex regex : searches) {
      List<String> actual = new ArrayList<>(List.of(String.valueOf(regex.hasMatch(input))));
      for (int group : groups) {
        actual.add(String.valueOf(regex.extractGroup(input, group)));
      }
      actual.add(regex.replaceAll(input, replacement.toString()));
      if (!actual.equals(expected)) {
        differences.add("%s in '%s': %s, expected %s".formatted(jdk, input, actual, expected));
      }
    }
  }

  private static boolean splitsSurrogatePair(String input, int index) {
    return index < input.length() && Character.isLowSurrogate(input.charAt(index));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      textBlock =
          """
          (a)\\1 --> backreference
          (?<n>a)\\k<n> --> backreference
          a(?!b) --> lookaround
          (?<=a)b --> lookaround
          (?>a) --> atomic group
          a++ --> possessive
          (?x)a --> flags x and c
          a\\R --> \\R is not supported
          a{2}{3} --> nothing to repeat
          [[:alpha:]] --> \\p{Alpha}
          [a&&] --> intersection
          (?P<n>a)(?<n>b) --> two groups have the name n
          a{ --> Illegal repetition
          """)
  void unsupportedPatternIsRefusedWithItsCause(String pattern, String expectedCause) {
    assertThatThrownBy(() -> ParsedRegex.parse(pattern))
        .isInstanceOf(PatternSyntaxException.class)
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "([.][0-9]+)+$",
        "(Chrome|Firefox)/[0-9]+",
        "(?:^|&)utm_source=([^&]*)",
        "^(?:([^,]*),){3}",
        "[\\W&&[^é]]",
        "(?i)^https?://(?:www\\.)?([\\w.-]+)(:(\\d{1,5}))?/.*$"
      })
  void ordinaryPatternsAreSearchedByTheJdk(String pattern) {
    assertThat(BacktrackingSearch.tryCreate(ParsedRegex.parse(pattern))).isNotNull();
  }

  @Test
  void groupMayBeNamedAsInPython() {
    Regex regex = compile("(?P<user_id>\\d+)[(?P<a>]\\(?P<b>(?<n>x)");

    assertThat(regex.replaceAll("12<P<b>x", "${n}${user_id}")).isEqualTo("x12");
    assertThat(regex.replaceAll("😀12<P<b>x", "${n}${user_id}")).isEqualTo("😀x12");
  }

  @Test
  void leadingAlternativesSeeTheTextBeforeTheirMatch() {
    assertThat(compile("(?i)^x|\\b(bot|crawl)").replaceAll("xx robot Bot,crawler", "<$1>"))
        .isEqualTo("<>x robot <Bot>,<crawl>er");
  }

  @Test
  void exponentialBacktrackingEndsWithTheRightResult() {
    String input = "a".repeat(60);
    assertThat(compile("a?".repeat(60) + input).extractGroup(input, 0)).isEqualTo(input);
    assertThat(compile(".*".repeat(30) + "b").hasMatch(input)).isFalse();
    // These would backtrack at the end of the input, where no read is counted.
    assertThat(compile("a" + "(b*|c*)".repeat(60) + "^").hasMatch("a")).isFalse();
    assertThat(compile("a" + "(b*)?".repeat(60) + "^").hasMatch("a")).isFalse();
  }

  /** A quadratic search of this input would exceed the limit on steps. */
  @ParameterizedTest
  @ValueSource(strings = {"(a+)+$", "(\\w*\\s*)*$", "^(a|aa)*$", "a*\\b.$"})
  void searchIsLinearInALongInput(String pattern) {
    String input = "a".repeat(1_000_000) + "!?";
    assertThat(compile(pattern + "(?:\\B|!)x").hasMatch(input)).isFalse();
  }

  @Test
  void repeatedGroupsDoNotOverflowTheStack() {
    Regex regex = compile("^" + "(?:".repeat(20) + "a|bc" + ")".repeat(20) + "+$");
    for (int length = 1; length < 100_000; length *= 2) {
      assertThat(regex.hasMatch("a".repeat(length))).isTrue();
    }
  }

  private static Regex compile(String pattern) {
    return new Regex(ParsedRegex.parse(pattern));
  }
}
