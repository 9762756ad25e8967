package dev.spillway.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CaseConversionTest {
  private static final List<String> CHARACTERS =
      List.of("a", "B", " ", "1", ".", "ß", "İ", "Σ", "σ", "ŉ", "é", "𐐀", "𐐨");

  private final EvaluationProgress progress = new EvaluationProgress();

  @Test
  void partsGiveTheResultOfTheWholeString() {
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      String text =
          random
              .ints(random.nextInt(3_000), 0, CHARACTERS.size())
              .mapToObj(CHARACTERS::get)
              .collect(Collectors.joining());

      assertThat(CaseConversion.toUpperCase(text)).isEqualTo(text.toUpperCase(Locale.ROOT));
      assertThat(CaseConversion.toLowerCase(text, progress))
          .isEqualTo(text.toLowerCase(Locale.ROOT));
    }
  }

  /** The JDK's methods would take hours. */
  @Test
  void convertsMillionsOfExpandingCharacters() {
    int count = 4_000_000;

    assertThat(CaseConversion.toUpperCase("ß".repeat(count))).hasSize(2 * count);
    assertThat(CaseConversion.toLowerCase("İ".repeat(count), progress)).hasSize(2 * count);
    assertThat(CaseConversion.toLowerCase("Σ".repeat(200_000), progress))
        .containsOnlyOnce("ς")
        .endsWith("ς");
    assertThat(progress.getWorkNumber()).isGreaterThan(1_000);
  }
}
