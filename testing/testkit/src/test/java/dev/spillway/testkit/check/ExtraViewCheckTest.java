package dev.spillway.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.ExtraView;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks one row against one purchase. In a key, {@code <name>} is that member of the event. */
class ExtraViewCheckTest {
  private static final Event PURCHASE =
      new Event(0, 0, Event.Type.PURCHASE, 0, 10, 5, 1, 250, 0, false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          by_session | "session_id":"<session_id>"
          by_product_country_type | "product_id":5,"country":"<country>","event_type":"purchase"
          filtered_1 | "seller_id":<seller_id>
          filtered_2 | "show_id":<show_id>
          """)
  void acceptsTheKeyOfTheEvent(String viewName, String key) throws IOException {
    assertThat(checkRow(viewName, key)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          by_session | "session_id":"0123456789abcdef" | UNEXPECTED_ROW
          by_session | "session_id":"0123456789ABCDEF" | MALFORMED_ROW
          by_product_country_type | "product_id":5,"country":"<country>","event_type":"click" | UNEXPECTED_ROW
          by_network | "network":"<ip>" | MALFORMED_ROW
          by_browser | "browser":null | MALFORMED_ROW
          filtered_0 | "product_id":5 | UNEXPECTED_ROW
          products_per_2_s | "product_id":5 | MALFORMED_ROW
          """)
  void rejectsAnyOtherRow(String viewName, String key, Kind expected) throws IOException {
    assertThat(checkRow(viewName, key)).contains(expected);
  }

  private static Set<Kind> checkRow(String viewName, String key) throws IOException {
    ExtraView view = ExtraView.forName(viewName);
    WindowTotals totals = new WindowTotals(List.of(view));
    totals.addEvent(PURCHASE, null);
    JsonNode event =
        new ObjectMapper()
            .readTree(new EventEncoder(EventSettings.DEFAULT, 0).encodeEvent(PURCHASE));
    String row =
        """
        {"window_start":"1970-01-01T00:00:00Z","window_end":"1970-01-01T00:00:01Z",
         %s,"event_count":1,"total_amount":2.50}
        """
            .formatted(
                Pattern.compile("<(\\w+)>")
                    .matcher(key)
                    .replaceAll(name -> event.get(name.group(1)).asText()));
    Violations violations = new Violations();
    ViewLog log = new ViewLog(view.view(), Target.of("", List.of()), violations);

    log.addRecords(List.of(new ConsumerRecord<>(viewName, 0, 0, null, row.getBytes(UTF_8))), 0);
    log.compareWindow(0, totals.computeRows(view.view()));

    return violations.getCounts().keySet();
  }
}
