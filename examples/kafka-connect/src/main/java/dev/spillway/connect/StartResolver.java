package dev.spillway.connect;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * Decides where a task starts a source partition: at the table's position, or else after the offset
 * that an operator or another connector has saved, or else at the partition's beginning or end.
 *
 * <p>The task's own offsets are saved under another key and never used as a start, because they are
 * behind the table after a crash, and ahead of it after a restore. They only say where the copy has
 * begun, which a table that has lost its position needs.
 */
final class StartResolver {
  private final String clusterAlias;
  private final boolean startsAtEnd;
  private final Map<String, String> settings;
  private final OffsetStorageReader savedOffsets;

  StartResolver(
      String clusterAlias,
      boolean startsAtEnd,
      Map<String, String> settings,
      OffsetStorageReader savedOffsets) {
    this.clusterAlias = clusterAlias;
    this.startsAtEnd = startsAtEnd;
    this.settings = settings;
    this.savedOffsets = savedOffsets;
  }

  /** The id covers the topic's id, so a topic that is created again has no position. */
  long computeSourceId(TopicPartition partition, Uuid topicId) {
    String name =
        clusterAlias + "/" + partition.topic() + "/" + topicId + "/" + partition.partition();
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** Returns the key under which Connect saves the offsets of this connector. */
  Map<String, Object> createSourcePartition(TopicPartition partition, String table) {
    Map<String, Object> key = createMirrorPartition(partition);
    key.put("table", table);
    return key;
  }

  /** Returns the setting that moves a partition whose source no longer has {@code lastRecord}. */
  static String formatResumeSetting(TopicPartition partition, RecordId lastRecord) {
    return "resume.%s.%d.%x".formatted(partition, lastRecord.offset(), (int) lastRecord.checksum());
  }

  /**
   * @param position the table's, whose metadata is its generation and its checksum
   * @param endOffsetReader returns the current end of the source partition
   */
  Start resolveStart(
      TopicPartition partition,
      Uuid topicId,
      String table,
      Optional<OffsetAndMetadata> position,
      LongSupplier endOffsetReader) {
    long sourceId = computeSourceId(partition, topicId);
    Optional<Long> initialOffset = findInitialOffset(partition, table, sourceId);
    Start start;
    if (position.isPresent()) {
      start = parsePosition(partition, sourceId, initialOffset.orElse(0L), position.get());
    } else {
      RecordId lastRecord =
          findSavedRecord(partition, topicId)
              .or(() -> initialOffset.map(RecordId::createBefore))
              .orElseGet(
                  () -> RecordId.createBefore(startsAtEnd ? endOffsetReader.getAsLong() : 0));
      start = new Start(sourceId, 0, 0, lastRecord.offset() + 1, lastRecord);
    }
    String resumeOffset = settings.get(formatResumeSetting(partition, start.lastRecord()));
    if (resumeOffset == null) {
      return start;
    }
    long nextOffset = Long.parseUnsignedLong(resumeOffset.strip());
    return new Start(
        sourceId,
        start.generation() + 1,
        0,
        Math.min(start.initialOffset(), nextOffset),
        RecordId.createBefore(nextOffset));
  }

  /** Returns empty if the task has saved no offset, and 0 if that is of an earlier topic. */
  private Optional<Long> findInitialOffset(TopicPartition partition, String table, long sourceId) {
    return Optional.ofNullable(savedOffsets.offset(createSourcePartition(partition, table)))
        .map(
            saved ->
                RecordId.getNumber(saved, "source_id") == sourceId
                    ? RecordId.getNumber(saved, "initial_offset")
                    : 0);
  }

  /**
   * A position from sequencer entries up to version 8 has its checksum only in the saved offset.
   */
  private Start parsePosition(
      TopicPartition partition, long sourceId, long initialOffset, OffsetAndMetadata position) {
    String[] fields = position.metadata().split(",", 2);
    int leaderEpoch = position.leaderEpoch().orElse(RecordId.UNKNOWN);
    var stored = new RecordId(position.offset() - 1, leaderEpoch, Long.parseLong(fields[1]));
    RecordId lastRecord =
        stored.checksum() != RecordId.UNKNOWN
            ? stored
            : Optional.ofNullable(savedOffsets.offset(createMirrorPartition(partition)))
                .map(RecordId::parseSourceOffset)
                .filter(
                    saved ->
                        saved.offset() == stored.offset() && saved.leaderEpoch() == leaderEpoch)
                .orElse(stored);
    return new Start(
        sourceId, Integer.parseInt(fields[0]), position.offset(), initialOffset, lastRecord);
  }

  /** Returns the record after which the offset of an operator or another connector continues. */
  private Optional<RecordId> findSavedRecord(TopicPartition partition, Uuid topicId) {
    Map<String, Object> saved = savedOffsets.offset(createMirrorPartition(partition));
    if (saved == null) {
      return Optional.empty();
    }
    String setting = "saved.offsets.topic.id." + partition.topic();
    Object savedTopicId = saved.getOrDefault("topic_id", settings.get(setting));
    if (savedTopicId == null) {
      throw new ConnectException(
          ("the saved offset of %s has no topic id; set %s=%s if the topic has not been created"
                  + " again since that offset was saved, and otherwise reset the connector's offsets")
              .formatted(partition, setting, topicId));
    }
    return Optional.of(
        topicId.equals(Uuid.fromString(savedTopicId.toString().strip()))
            ? RecordId.parseSourceOffset(saved)
            : RecordId.NONE);
  }

  /** Connect finds an offset by the serialized map, so this has MirrorSourceTask's order. */
  private Map<String, Object> createMirrorPartition(TopicPartition partition) {
    Map<String, Object> key = new HashMap<>();
    key.put("topic", partition.topic());
    key.put("partition", partition.partition());
    key.put("cluster", clusterAlias);
    return key;
  }
}
