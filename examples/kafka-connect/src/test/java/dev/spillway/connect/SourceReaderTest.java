package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SourceReaderTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final TopicPartition OTHER_PARTITION = new TopicPartition("events", 1);

  private final List<ConsumerRecord<byte[], byte[]>> log = new ArrayList<>();
  private final List<OffsetAndMetadata> validatedSeeks = new ArrayList<>();
  private Uuid topicId = Uuid.randomUuid();
  private Map<String, ?> savedOffset = Map.of();
  private Map<String, ?> otherSavedOffset = Map.of();
  private boolean startsAtEnd;
  private boolean isLookupFailing;
  private SourceReader reader = createReader();

  @Test
  void restartContinuesAfterTheSavedRecord() throws InterruptedException {
    appendRecords(2, 1, 100);
    assertThat(readOffsets()).containsExactly(0L, 1L);
    appendRecords(1, 1, 100);
    reader = createReader();

    assertThat(readOffsets()).containsExactly(2L);
    assertThat(validatedSeeks).containsExactly(new OffsetAndMetadata(1, Optional.of(1), ""));
  }

  @Test
  void continuesAfterAnOffsetOfMirrorSourceConnector() throws InterruptedException {
    appendRecords(3, 1, 100);
    savedOffset = Map.of("offset", 1L);

    assertThat(readOffsets()).containsExactly(2L);
  }

  @Test
  void offsetWithoutATopicIdBelongsToTheTopicOfAnotherPartitionsOffset()
      throws InterruptedException {
    appendRecords(3, 1, 100);
    savedOffset = Map.of("offset", 1L);
    otherSavedOffset = new RecordId(Uuid.randomUuid(), 1, 5, 0).toSourceOffset();

    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @Test
  @ExpectedToFail(
      value = "N222: an offset without a topic id is applied to a recreated topic",
      withExceptions = AssertionError.class)
  void copiesAllOfATopicThatWasCreatedAgainAfterAnOffsetWithoutAnId() throws InterruptedException {
    appendRecords(2, 1, 100);
    savedOffset = Map.of("offset", 1L);
    readOffsets();
    log.clear();
    topicId = Uuid.randomUuid();
    appendRecords(3, 1, 200);
    reader = createReader();

    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void runningTaskStartsARecreatedTopicAtItsFirstRecord() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    log.clear();
    topicId = Uuid.randomUuid();
    appendRecords(3, 1, 100);

    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void copiesARecordOfALaterEpochAtTheSavedOffset() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    log.remove(1);
    appendRecords(2, 2, 90);
    reader = createReader();

    assertThat(readOffsets()).containsExactly(1L, 2L);
  }

  @Test
  void failsAtAnotherRecordWithTheSavedOffsetAndEpoch() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    log.remove(1);
    appendRecords(2, 1, 200);
    reader = createReader();

    assertThatThrownBy(this::readOffsets).hasMessageContaining("rolled back");
  }

  @Test
  void refusesATopicWithoutAnId() {
    topicId = Uuid.ZERO_UUID;

    assertThatThrownBy(this::readOffsets).hasMessageContaining("no topic id");
  }

  @Test
  void startsAtTheEndOnlyOnce() throws InterruptedException {
    appendRecords(2, 1, 100);
    startsAtEnd = true;
    reader = createReader();
    assertThat(readOffsets()).isEmpty();
    reader.close();
    appendRecords(1, 1, 100);

    assertThat(readOffsets()).containsExactly(2L);
  }

  @Test
  void keepsPolledRecordsWhileTheLookupFails() throws InterruptedException {
    readOffsets();
    appendRecords(2, 1, 100);
    isLookupFailing = true;
    assertThatThrownBy(this::readOffsets).isInstanceOf(RetriableException.class);
    isLookupFailing = false;

    assertThat(readOffsets()).containsExactly(0L, 1L);
  }

  /** Reads three times, because a read can end at a lookup of the topic id. */
  private List<Long> readOffsets() throws InterruptedException {
    List<Long> offsets = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      for (var identified : reader.readRecords(Duration.ZERO)) {
        assertThat(identified.id().topicId()).isEqualTo(topicId);
        savedOffset = identified.id().toSourceOffset();
        offsets.add(identified.record().offset());
      }
    }
    return offsets;
  }

  private void appendRecords(int count, int leaderEpoch, long timestamp) {
    for (int index = 0; index < count; index++) {
      log.add(
          new ConsumerRecord<>(
              PARTITION.topic(),
              PARTITION.partition(),
              log.size(),
              timestamp,
              TimestampType.CREATE_TIME,
              0,
              0,
              new byte[0],
              new byte[0],
              new RecordHeaders(),
              Optional.of(leaderEpoch)));
    }
  }

  private SourceReader createReader() {
    return new SourceReader(
        Set.of(PARTITION, OTHER_PARTITION),
        startsAtEnd,
        this::createConsumer,
        topics -> {
          if (isLookupFailing) {
            throw new RetriableException("timeout");
          }
          return Map.of(PARTITION.topic(), topicId);
        },
        partition ->
            RecordId.parseSourceOffset(
                partition.equals(PARTITION) ? savedOffset : otherSavedOffset));
  }

  private Consumer<byte[], byte[]> createConsumer() {
    var consumer =
        new MockConsumer<byte[], byte[]>("earliest") {
          @Override
          public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            log.forEach(this::addRecord);
            return super.poll(timeout);
          }

          @Override
          public void seek(TopicPartition partition, OffsetAndMetadata position) {
            validatedSeeks.add(position);
            super.seek(partition, position);
          }
        };
    consumer.updateBeginningOffsets(Map.of(PARTITION, 0L, OTHER_PARTITION, 0L));
    consumer.updateEndOffsets(Map.of(PARTITION, (long) log.size(), OTHER_PARTITION, 0L));
    return consumer;
  }
}
