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
  private long nowNanos;
  private final AddSourceOffset transformation =
      new AddSourceOffset(topic -> topicId, () -> nowNanos);

  @Test
  void recordNamesItsPredecessorAlsoWhenItIsTransformedAgain() {
    transformation.apply(createRecord(5, 200));
    SourceRecord second = createRecord(8, 100);

    assertThat(readPosition(transformation.apply(second))).containsExactly(6, 8, 200, 200);
    assertThat(readPosition(transformation.apply(second))).containsExactly(6, 8, 200, 200);
  }

  @Test
  void recreatedTopicIsANewSourceAlsoAtAnEqualOffset() {
    Object oldKey = transformation.apply(createRecord(0, 100)).key();
    topicId = Uuid.randomUuid();

    assertThat(transformation.apply(createRecord(0, 100)).key()).isNotEqualTo(oldKey);
  }

  @Test
  void failsAtAReusedOffsetOfTheSameTopic() {
    transformation.apply(createRecord(5, 100));

    assertThatThrownBy(() -> transformation.apply(createRecord(5, 200)))
        .hasMessageContaining("truncated");
  }

  @Test
  void failsIfItsPositionContinuesInARecreatedTopic() {
    transformation.apply(createRecord(5, 100));
    topicId = Uuid.randomUuid();
    nowNanos += 2_000_000_000;

    assertThatThrownBy(() -> transformation.apply(createRecord(6, 200)))
        .hasMessageContaining("reset its offsets");
  }

  @Test
  void refusesATopicWithoutAnId() {
    topicId = Uuid.ZERO_UUID;

    assertThatThrownBy(() -> transformation.apply(createRecord(0, 100)))
        .hasMessageContaining("no topic id");
  }

  private static long[] readPosition(SourceRecord record) {
    long[] position = new long[4];
    ByteBuffer.wrap((byte[]) record.headers().lastWithName("offsets").value())
        .asLongBuffer()
        .get(position);
    return position;
  }

  private static SourceRecord createRecord(long offset, long timestamp) {
    return new SourceRecord(
        Map.of("cluster", "kafka", "topic", "events", "partition", 0),
        Map.of("offset", offset),
        "events",
        0,
        null,
        null,
        null,
        new byte[0],
        timestamp);
  }
}
