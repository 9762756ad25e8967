package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class JoinedRowsTest {
  @Test
  void everyLookupFailsOnceTheRowsExceedTheLimit() {
    JoinedRows rows = new JoinedRows(1000);
    rows.addRow(1, "7", "x".repeat(600));
    rows.addRow(1, "7", "x".repeat(600));
    assertThat(rows.findRow(1, "7")).hasSize(600);
    assertThat(rows.findRow(2, "7")).isNull();

    rows.addRow(1, "8", "x".repeat(600));

    assertThat(rows.getMemoryBytes()).isZero();
    assertThatThrownBy(() -> rows.findRow(1, "7")).hasMessageContaining("limit of 1000 bytes");
  }
}
