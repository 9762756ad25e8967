package dev.spillway.log.state.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks the rules of docs/event-time.md. {@code -Dwatermark.seedCount} selects more seeds. */
class WatermarkModelTest {
  private static final int SEED_COUNT = Integer.getInteger("watermark.seedCount", 500);

  @Test
  void noFaultMakesAnEventLate() {
    assertThat(listViolations(2, WatermarkModel::findFalseLateness)).isEmpty();
  }

  @Test
  void everyWaitIsBounded() {
    assertThat(listViolations(2, WatermarkModel::findUnboundedWait)).isEmpty();
  }

  @Test
  void findsBothViolationsInTheRulesOfLevel1() {
    assertThat(listViolations(1, WatermarkModel::findFalseLateness)).isNotEmpty();
    assertThat(listViolations(1, WatermarkModel::findUnboundedWait)).isNotEmpty();
  }

  private static List<String> listViolations(
      int featureLevel, Function<WatermarkModel, Optional<String>> check) {
    return LongStream.range(0, SEED_COUNT)
        .boxed()
        .flatMap(
            seed ->
                check
                    .apply(new WatermarkModel(featureLevel, seed).run())
                    .map(violation -> "seed " + seed + ": " + violation)
                    .stream())
        .toList();
  }
}
