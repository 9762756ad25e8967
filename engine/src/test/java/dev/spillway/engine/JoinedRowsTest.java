package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;

class JoinedRowsTest {
  @Test
  void everyLookupFailsOnceTheColumnsThatAreReadExceedTheLimit() {
    JoinedRows rows = new JoinedRows(1000);
    rows.setColumnNames(Set.of("title"));
    String row = "{\"text\":\"%s\",\"title\":\"%s\"}".formatted("x".repeat(2000), "x".repeat(588));
    rows.addRow(1, "7", row);
    rows.addRow(1, "7", row);
    assertThat(rows.findRow(1, "7")).hasSize(600);
    assertThat(rows.findRow(2, "7")).isNull();

    rows.addRow(1, "8", row);

    assertThat(rows.getMemoryBytes()).isZero();
    assertThatThrownBy(() -> rows.findRow(1, "7")).hasMessageContaining("limit of 1000 bytes");
  }
}
