package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddSourceOffsetTest {
  private final AddSourceOffset transformation = new AddSourceOffset();
  private Start start = new Start(1, 2, 4, 0, RecordId.createBefore(4));
  private Map<String, ?> sourcePartition = Map.of("table", "events");

  @Test
  void recordNamesItsPredecessorAlsoWhenItIsTransformedAgain() {
    assertThat(labelRecord(5)).containsExactly(4, 5, 2, 3, -7);
    assertThat(labelRecord(8)).containsExactly(6, 8, 2, 3, -7);
    assertThat(labelRecord(8)).containsExactly(6, 8, 2, 3, -7);
  }

  @Test
  void recreatedTopicHasNoPredecessor() {
    labelRecord(5);
    start = new Start(9, 0, 0, 0, RecordId.NONE);

    assertThat(labelRecord(5)).startsWith(0, 5, 0);
  }

  @Test
  void refusesARecordOfMirrorSourceConnectorOrForAnotherTable() {
    sourcePartition = Map.of("topic", "events");
    assertThatThrownBy(() -> labelRecord(0))
        .hasMessageContaining(TopicSourceConnector.class.getName());
    sourcePartition = Map.of("table", "orders");
    assertThatThrownBy(() -> labelRecord(0)).hasMessageContaining("change a record's topic");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "{\"op\":\"d\",\"before\":null}")
  void deletionKeepsItsKeyInAHeader(String value) {
    byte[] key = {'7'};
    var offset = start.createSourceOffset(new RecordId(5, 3, 0));
    var deletion = new SourceRecord(sourcePartition, offset, "events", null, key, null, value);

    assertThat(transformation.apply(deletion).headers().lastWithName("key").value()).isEqualTo(key);
  }

  private long[] labelRecord(long offset) {
    var id = new RecordId(offset, 3, Integer.toUnsignedLong(-7));
    SourceRecord record =
        transformation.apply(
            new SourceRecord(
                sourcePartition, start.createSourceOffset(id), "events", null, new byte[0]));
    assertThat(ByteBuffer.wrap((byte[]) record.key()).getLong()).isEqualTo(start.sourceId());
    var header = ByteBuffer.wrap((byte[]) record.headers().lastWithName("offsets").value());
    return new long[] {
      header.getLong(), header.getLong(), header.getInt(), header.getInt(), header.getInt()
    };
  }
}
