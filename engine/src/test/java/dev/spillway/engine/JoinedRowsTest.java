package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.spill.BlockStore;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JoinedRowsTest {
  @Test
  void spilledRowsAreFoundWithTheColumnsThatAreRead() {
    JoinedRows rows = new JoinedRows();
    rows.setColumnNames(Set.of("title"));
    BlockStore fullStore =
        new BlockStore(
            512,
            _ -> {
              throw new IllegalStateException("the disk is full");
            });
    for (int id = 1; id <= 1050; id++) {
      rows.addRow(1, Integer.toString(id), "{\"text\":\"unread\",\"title\":" + id + "}");
      if (id % 100 == 0) {
        assertThatThrownBy(() -> rows.spillRows(fullStore)).hasMessage("the disk is full");
        rows.spillRows(new BlockStore(512, block -> block::duplicate));
        assertThat(rows.getMemoryBytes()).isZero();
      }
    }

    for (int id = 1; id <= 1050; id++) {
      assertThat(rows.findRow(1, Integer.toString(id)))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo("{\"title\":" + id + "}");
    }
    assertThat(rows.findRow(1, "0")).isNull();
    assertThat(rows.findRow(2, "7")).isNull();
  }
}
