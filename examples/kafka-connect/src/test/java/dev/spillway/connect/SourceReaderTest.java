package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source partition, a table's positions and Connect's saved offsets, all in memory. */
class SourceReaderTest implements SourceReader.Clusters, OffsetStorageReader {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  private final List<ConsumerRecord<byte[], byte[]>> log = new ArrayList<>();
  private final List<OffsetAndMetadata> seeks = new ArrayList<>();
  private final Map<Long, OffsetAndMetadata> positions = new HashMap<>();
  private final Map<String, String> settings = new HashMap<>();
  private final Map<Map<String, ?>, Map<String, Object>> savedOffsets = new HashMap<>();
  private Uuid topicId = Uuid.randomUuid();
  private long nowNanos;
  private boolean startsAtEnd;
  private boolean isCompacted;
  private boolean isLookupFailing;
  private SourceReader reader = createReader();

  @Test
  void restartChecksTheRecordAtTheTablesPositionAndContinuesAfterIt() throws InterruptedException {
    appendRecords(2, 1, 100);
    assertThat(readOffsets()).containsExactly(0L, 1L);
    appendRecords(1, 1, 100);
    reader = createReader();

    assertThat(readOffsets()).containsExactly(2L);
    assertThat(seeks).endsWith(new OffsetAndMetadata(1, Optional.of(1), ""));
  }

  @Test
  void restartCopiesWhatARestoredTableLacks() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    var backup = Map.copyOf(positions);
    appendRecords(2, 1, 100);
    readOffsets();

    positions.putAll(backup);
    reader = createReader();
    assertThat(readOffsets()).containsExactly(2L, 3L);
    positions.clear();
    reader = createReader();
    assertThat(readOffsets()).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void savedOffsetWithoutATopicIdAppliesOnlyToTheTopicThatASettingNames()
      throws InterruptedException {
    appendRecords(3, 1, 100);
    saveOffset(Map.of("offset", 1L));
    assertThatThrownBy(this::readOffsets)
        .hasMessageContaining("saved.offsets.topic.id.events=" + topicId);

    settings.put("saved.offsets.topic.id.events", topicId.toString());
    assertThat(readOffsets()).containsExactly(2L);

    topicId = Uuid.randomUuid();
    reader = createReader();
    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void continuesAfterASavedOffsetOfTheSameTopic() throws InterruptedException {
    appendRecords(3, 1, 100);
    saveOffset(Map.of("offset", 1L, "topic_id", topicId.toString()));

    assertThat(readOffsets()).containsExactly(2L);
  }

  @Test
  void runningTaskStartsARecreatedTopicAtItsFirstRecord() throws InterruptedException {
    startsAtEnd = true;
    readOffsets();
    appendRecords(2, 1, 100);
    assertThat(readOffsets()).containsExactly(0L, 1L);
    log.clear();
    topicId = Uuid.randomUuid();
    appendRecords(3, 1, 100);

    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({"1, 90, true", "1, 200, true", "2, 100, true", "1, 90, false"})
  void failsAtAnotherRecordUntilASettingMovesThePosition(
      int leaderEpoch, long timestamp, boolean isRestarted) throws InterruptedException {
    appendRecords(3, 1, 100);
    readOffsets();
    log.subList(1, 3).clear();
    appendRecords(3, leaderEpoch, timestamp);
    nowNanos += Duration.ofSeconds(3).toNanos();
    if (isRestarted) {
      reader = createReader();
    }

    Matcher setting =
        Pattern.compile("rolled back.* set (\\S+) ")
            .matcher(catchThrowable(this::readOffsets).toString());
    assertThat(setting.find()).isTrue();
    settings.put(setting.group(1), "1");
    reader = createReader();
    assertThat(readOffsets()).containsExactly(1L, 2L, 3L);
    assertThat(positions.values())
        .singleElement()
        .matches(position -> position.metadata().startsWith("1,"));
    reader = createReader();
    assertThat(readOffsets()).isEmpty();
  }

  @Test
  void missingRecordIsAMismatchUnlessItCanHaveExpired() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    appendRecords(1, 1, 100);
    log.remove(1);
    reader = createReader();
    assertThatThrownBy(this::readOffsets).hasMessageContaining("rolled back");

    isCompacted = true;
    reader = createReader();
    assertThat(readOffsets()).containsExactly(2L);
  }

  @Test
  void checkAfterASilenceRepeatsAndOmitsNothing() throws InterruptedException {
    appendRecords(2, 1, 100);
    readOffsets();
    nowNanos += Duration.ofMinutes(1).toNanos();
    appendRecords(2, 1, 100);

    assertThat(readOffsets()).containsExactly(2L, 3L);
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
    assertThat(readOffsets()).isEmpty();
    reader.close();
    appendRecords(1, 1, 100);

    assertThat(readOffsets()).containsExactly(2L);
  }

  @Test
  @ExpectedToFail(
      value = "G9: the first end offset is saved only with a record",
      withExceptions = AssertionError.class)
  void restartedTaskThatHasCopiedNothingKeepsItsFirstEnd() throws InterruptedException {
    appendRecords(2, 1, 100);
    startsAtEnd = true;
    readOffsets();
    appendRecords(1, 1, 100);

    reader = createReader();

    assertThat(readOffsets()).contains(2L);
  }

  @Test
  void tableThatHasLostItsPositionGetsNoRecordFromBeforeTheFirstStart()
      throws InterruptedException {
    appendRecords(2, 1, 100);
    startsAtEnd = true;
    assertThat(readOffsets()).isEmpty();
    appendRecords(1, 1, 100);
    assertThat(readOffsets()).containsExactly(2L);
    appendRecords(1, 1, 100);
    reader = createReader();
    assertThat(readOffsets()).containsExactly(3L);

    positions.clear();
    reader = createReader();

    assertThat(readOffsets()).containsExactly(2L, 3L);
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

  /** Reads three times, because a read can end at a lookup of the topic id or at a check. */
  private List<Long> readOffsets() throws InterruptedException {
    List<Long> offsets = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      for (var identified : reader.readRecords(Duration.ZERO)) {
        Start start = identified.start();
        RecordId id = identified.id();
        positions.put(
            start.sourceId(),
            new OffsetAndMetadata(
                id.offset() + 1, id.findLeaderEpoch(), start.generation() + "," + id.checksum()));
        savedOffsets.put(
            createResolver().createSourcePartition(PARTITION, "events"),
            start.createSourceOffset(id));
        offsets.add(id.offset());
      }
    }
    return offsets;
  }

  private void saveOffset(Map<String, Object> offset) {
    savedOffsets.put(Map.of("cluster", "kafka", "topic", "events", "partition", 0), offset);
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
    return new SourceReader(Set.of(PARTITION), this, () -> nowNanos);
  }

  private StartResolver createResolver() {
    return new StartResolver("kafka", startsAtEnd, settings, this);
  }

  @Override
  public Map<String, Uuid> readTopicIds(Set<String> topics) {
    if (isLookupFailing) {
      throw new RetriableException("timeout");
    }
    return Map.of(PARTITION.topic(), topicId);
  }

  @Override
  public Map<TopicPartition, Start> readStarts(
      String topic, Uuid id, List<TopicPartition> partitions) {
    StartResolver resolver = createResolver();
    var position = Optional.ofNullable(positions.get(resolver.computeSourceId(PARTITION, id)));
    return Map.of(PARTITION, resolver.resolveStart(PARTITION, id, topic, position, log::size));
  }

  @Override
  public boolean mayHaveExpired(TopicPartition partition, long offset) {
    return isCompacted;
  }

  @Override
  public <T> Map<String, Object> offset(Map<String, T> partition) {
    return savedOffsets.get(partition);
  }

  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(
      Collection<Map<String, T>> partitions) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Consumer<byte[], byte[]> createConsumer() {
    return new MockConsumer<>("earliest") {
      @Override
      public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        log.stream()
            .filter(record -> record.offset() >= position(PARTITION))
            .forEach(this::addRecord);
        return super.poll(timeout);
      }

      @Override
      public void seek(TopicPartition partition, OffsetAndMetadata position) {
        seeks.add(position);
        super.seek(partition, position);
      }
    };
  }
}
