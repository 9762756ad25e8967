package dev.spillway.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.check.DigestLog.ExpectedRow;
import dev.spillway.testkit.check.Violations.Kind;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class DigestLogTest {
  private static final Instant WINDOW_END = Instant.parse("2027-01-01T00:00:10Z");
  private static final String ROW =
      "{\"window_end\":\"2027-01-01T00:00:10.000Z\",\"name\":\"7\",\"price\":1.50}";

  @Test
  void acceptsOtherFormsOfEqualValuesAndIgnoresLaterWindows() {
    String peerRow = "{\"price\":15E-1,\"name\":\"7\",\"window_end\":\"2027-01-01T00:00:10\"}";

    assertThat(compareWithTwoRows(ROW, peerRow, ROW.replace(":10.", ":20."))).isEmpty();
  }

  @Test
  void reportsMissingAndRepeatedRows() {
    assertThat(compareWithTwoRows(ROW)).isEqualTo(Map.of(Kind.MISSING_ROW, 1L));
    assertThat(compareWithTwoRows(ROW, ROW, ROW)).isEqualTo(Map.of(Kind.UNEXPECTED_ROW, 1L));
  }

  @Test
  void reportsWrongValuesTypesAndMembers() {
    for (String wrongRow :
        List.of(
            ROW.replace("1.50", "1.51"), ROW.replace("\"7\"", "7"), ROW.replace("1.50", "null"))) {
      assertThat(compareWithTwoRows(ROW, wrongRow))
          .isEqualTo(Map.of(Kind.MISSING_ROW, 1L, Kind.UNEXPECTED_ROW, 1L));
    }
    assertThat(compareWithTwoRows(ROW, ROW.replace("}", ",\"_error\":\"overflow\"}")))
        .isEqualTo(Map.of(Kind.MISSING_ROW, 1L, Kind.MALFORMED_ROW, 1L));
  }

  private static Map<Kind, Long> compareWithTwoRows(String... receivedRows) {
    Violations violations = new Violations();
    DigestLog log = new DigestLog("q", List.of("window_end", "name", "price"), false, violations);
    for (int offset = 0; offset < receivedRows.length; offset++) {
      byte[] value = receivedRows[offset].getBytes(UTF_8);
      log.addRecords(List.of(new ConsumerRecord<>("q", 0, offset, new byte[0], value)), 0);
    }
    ExpectedRow row = new ExpectedRow(WINDOW_END, List.of(WINDOW_END, "7", new BigDecimal("1.5")));
    log.compareRows(Stream.of(row, row), WINDOW_END.toEpochMilli(), (_, _) -> {});
    return violations.getCounts();
  }
}
