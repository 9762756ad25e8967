package dev.spillway.engine.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
  @Test
  void writesEveryValueOfBothHalvesOfAShortInteger() {
    byte[] bytes = new byte[1 + Long.BYTES];
    LongStream.range(0, 10_000)
        .flatMap(half -> LongStream.of(half, half * 10_000, half * 10_001, half * 10_000 + 9_999))
        .forEach(
            value -> {
              int end = JsonOutput.writeShortInteger(bytes, 1, value);
              assertThat(new String(bytes, 1, end - 1, US_ASCII)).isEqualTo(Long.toString(value));
            });
  }
}
