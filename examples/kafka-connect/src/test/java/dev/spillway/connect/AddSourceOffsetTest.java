package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class AddSourceOffsetTest {
  private Uuid topicId = Uuid.randomUuid();
  private int leaderEpoch = 3;
  private final AddSourceOffset transformation = new AddSourceOffset();

  @Test
  void recordNamesItsPredecessorAlsoWhenItIsTransformedAgain() {
    transformation.apply(createRecord(5, 200));
    SourceRecord second = createRecord(8, 100);

    assertThat(readPosition(transformation.apply(second))).containsExactly(6, 8, 200, 200, 3);
    assertThat(readPosition(transformation.apply(second))).containsExactly(6, 8, 200, 200, 3);
  }

  @Test
  void recreatedTopicIsANewSourceAlsoAtAnEqualOffset() {
    Object oldKey = transformation.apply(createRecord(0, 100)).key();
    topicId = Uuid.randomUuid();

    assertThat(transformation.apply(createRecord(0, 100)).key()).isNotEqualTo(oldKey);
  }

  @Test
  void reusedOffsetHasItsOwnEpochAndNoPredecessor() {
    Object key = transformation.apply(createRecord(5, 100)).key();
    leaderEpoch++;
    SourceRecord replacing = transformation.apply(createRecord(5, 90));

    assertThat(replacing.key()).isEqualTo(key);
    assertThat(readPosition(replacing)).containsExactly(0, 5, 0, 90, 4);
  }

  @Test
  void refusesARecordOfMirrorSourceConnector() {
    assertThatThrownBy(() -> transformation.apply(createRecord(Map.of("offset", 0L), 100)))
        .hasMessageContaining(TopicSourceConnector.class.getName());
  }

  private static long[] readPosition(SourceRecord record) {
    var header = ByteBuffer.wrap((byte[]) record.headers().lastWithName("offsets").value());
    return new long[] {
      header.getLong(), header.getLong(), header.getLong(), header.getLong(), header.getInt()
    };
  }

  private SourceRecord createRecord(long offset, long timestamp) {
    return createRecord(new RecordId(topicId, leaderEpoch, offset, 0).toSourceOffset(), timestamp);
  }

  private static SourceRecord createRecord(Map<String, ?> sourceOffset, long timestamp) {
    return new SourceRecord(
        Map.of("cluster", "kafka", "topic", "events", "partition", 0),
        sourceOffset,
        "events",
        0,
        null,
        null,
        null,
        new byte[0],
        timestamp);
  }
}
