package dev.spillway.testkit.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
  private static final int SAMPLE_SIZE = 100_000;
  private static final LoadSpec SPEC =
      LoadSpec.of(Workload.COUNTS, 7, RateProfile.burst(200_000, 3_000_000, 10, 60, 10));
  private static final EventGenerator GENERATOR = new EventGenerator(SPEC);

  @Test
  void dependsOnlyOnTheSpecificationAndTheIndex() {
    LoadSpec otherSeed = LoadSpec.of(Workload.COUNTS, 8, SPEC.rates());

    assertThat(new EventGenerator(SPEC).generateEvent(12_345))
        .isEqualTo(GENERATOR.generateEvent(12_345))
        .isNotEqualTo(new EventGenerator(otherSeed).generateEvent(12_345));
  }

  @Test
  void followsTheEventTypeMix() {
    Map<Event.Type, Long> counts =
        sampleEvents(0).stream().collect(groupingBy(Event::type, counting()));

    assertThat(counts.get(Event.Type.CLICK)).isCloseTo(90_000, withinPercentage(1));
    assertThat(counts.get(Event.Type.PURCHASE)).isCloseTo(3_000, withinPercentage(8));
  }

  @Test
  void followsZipfOutsideTheBurst() {
    List<Map.Entry<Integer, Long>> ranking = rankProducts(0);

    // The weights of 1 million ranks at exponent 1.1 sum to 8.07.
    assertThat(ranking.get(0).getValue()).isCloseTo(12_390, withinPercentage(3));
    assertThat(ranking.get(1).getValue()).isCloseTo(5_780, withinPercentage(5));
  }

  @Test
  void sendsMostOfTheBurstToAHotSetThatChanges() {
    List<Map.Entry<Integer, Long>> ranking = rankProducts(20);

    double hotCount = SAMPLE_SIZE * 0.8 * 14 / 15;
    assertThat((double) ranking.getFirst().getValue())
        .isCloseTo(0.4 * hotCount, withinPercentage(2));
    assertThat(rankProducts(29).getFirst().getKey()).isEqualTo(ranking.getFirst().getKey());
    assertThat(rankProducts(31).getFirst().getKey()).isNotEqualTo(ranking.getFirst().getKey());
  }

  @Test
  void encodesAbout400BytesOfJson() throws IOException {
    EventEncoder encoder = new EventEncoder(SPEC.events(), 1_800_000_000_000L);
    List<Event> events = sampleEvents(0).subList(0, 2000);
    long totalBytes = 0;
    for (Event event : events) {
      byte[] bytes = encoder.encodeEvent(event);
      JsonNode json = new ObjectMapper().readTree(bytes);
      totalBytes += bytes.length;
      assertThat(json.size()).isEqualTo(14);
      assertThat(json.get("product_id").asInt()).isEqualTo(event.productId());
      assertThat(Math.round(json.get("amount").asDouble() * 100)).isEqualTo(event.amountCents());
    }
    assertThat(totalBytes / events.size()).isCloseTo(400, withinPercentage(3));
  }

  private static List<Event> sampleEvents(int second) {
    long first = GENERATOR.getSchedule().countDueEvents(second * 1_000_000L);
    return LongStream.range(first, first + SAMPLE_SIZE).mapToObj(GENERATOR::generateEvent).toList();
  }

  private static List<Map.Entry<Integer, Long>> rankProducts(int second) {
    return sampleEvents(second).stream()
        .collect(groupingBy(Event::productId, counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .toList();
  }
}
