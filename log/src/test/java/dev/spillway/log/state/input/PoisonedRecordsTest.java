package dev.spillway.log.state.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PoisonedRecordsTest {
  private static final int TABLE_ID = 1;
  private static final int VIEW_ID = 2;
  private static final int PARTITION = 3;
  private static final long OFFSET = 300;

  private final PoisonedRecords marks = new PoisonedRecords();

  @Test
  void markOfTheFirstReleaseAppliesToTheWholeTable() {
    WireWriter snapshot = new WireWriter().writeVarInt(1).writeByte(11).writeVarInt(TABLE_ID);
    snapshot.writeVarInt(PARTITION).writeVarLong(OFFSET).writeString("exit").writeVarLong(1000);

    marks.restore(new WireReader(snapshot.toBuffer()));

    assertReasons(Map.of(-TABLE_ID, "exit"));
    marks.removeBefore(1000);
    assertThat(marks.isEmpty()).isFalse();
    marks.removeBefore(1001);
    assertThat(marks.getReasons(TABLE_ID, PARTITION)).isEmpty();
  }

  /** Executors may have used the first reason, which is part of the dead letter. */
  @Test
  void secondTableWideMarkChangesNothing() {
    addMark("exit", 1000, -TABLE_ID);
    addMark("timeout", 2000, -TABLE_ID);

    assertReasons(Map.of(-TABLE_ID, "exit"));
    marks.removeBefore(1001);
    assertThat(marks.isEmpty()).isTrue();
  }

  @Test
  void tableWideMarkIsAddedToThatOfAView() {
    addMark("exit", 1000, VIEW_ID);
    addMark("timeout", 2000, -TABLE_ID);

    assertReasons(Map.of(VIEW_ID, "exit", -TABLE_ID, "timeout"));
  }

  private void addMark(String reason, long timeMillis, int outputId) {
    marks.add(
        new Command.MarkPoisonRecord(TABLE_ID, PARTITION, OFFSET, reason, List.of(outputId)),
        timeMillis);
  }

  /** Also checks a copy that is restored from a snapshot. */
  private void assertReasons(Map<Integer, String> expected) {
    WireWriter snapshot = new WireWriter();
    marks.writeTo(snapshot);
    PoisonedRecords restored = new PoisonedRecords();
    restored.restore(new WireReader(snapshot.toBuffer()));
    assertThat(marks.getReasons(TABLE_ID, PARTITION))
        .isEqualTo(Map.of(OFFSET, expected))
        .isEqualTo(restored.getReasons(TABLE_ID, PARTITION));
  }
}
