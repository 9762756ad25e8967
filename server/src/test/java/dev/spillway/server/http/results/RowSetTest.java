package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 2 << 20})
  void storedRowHasNoLineEnd(int textLength) {
    String row = "{\"tags\":[\r\n\"" + "é".repeat(textLength) + "\\n\"\n]}";
    ByteBuffer batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(row.getBytes(UTF_8))).buffer();

    assertThat(UTF_8.decode(RowSet.decode(batch, 0, 1, 1024).getRow(0)).toString())
        .isEqualTo(row.replaceAll("[\r\n]", " "));
  }
}
