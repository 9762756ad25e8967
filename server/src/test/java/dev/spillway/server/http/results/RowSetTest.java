package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowSetTest {
  @Test
  void readsAColumnAfterAnyNestedValue() {
    String suffix = ",\"k\\\"\":\"a\",\"k\":\"b\"}";
    RowSet rows =
        RowSet.copyOf(
            Stream.of(
                    "{\"" + "x".repeat(60_000) + "\":1}",
                    "{\"k\":\"c\",\"}\\\\\":[\"]\\\"\", {} ]}",
                    "\"\\\"k\\\":1,\"",
                    "null")
                .map(value -> UTF_8.encode("{\"labels\":" + value + suffix))
                .toList(),
            4,
            4);

    for (int row = 0; row < rows.getRowCount(); row++) {
      assertThat(rows.readKey(row, "k\"")).isEqualTo(ColumnValue.ofText("a"));
      assertThat(rows.readKey(row, "k")).isEqualTo(ColumnValue.ofText("b"));
      assertThat(rows.readKey(row, "missing")).isEqualTo(ColumnValue.NULL);
    }
  }
}
