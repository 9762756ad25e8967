package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What the sequencer knows of a batch. The batches of a chunk lie back to back, in order.
 *
 * @param valueDigest for Kafka, equal for attempts that differ only in their create times
 * @param length 0 for a batch that its node refused and did not store. It is sequenced all the
 *     same, because only the sequencer can tell that it is a retry of a committed batch
 * @param isPathChange whether a Kafka batch is redirected, or is its partition's first on its
 *     connection. Any number of successors can then overtake the retry of it or of a predecessor
 */
public record BatchDescriptor(
    int tableId,
    int partition,
    ProducerKey key,
    int recordCount,
    long digest,
    int valueDigest,
    int length,
    boolean isPathChange) {
  /** The {@code valueDigest} of a batch whose values cannot be compared. */
  public static final int NO_VALUE_DIGEST = 0;

  public BatchDescriptor(
      int tableId, int partition, ProducerKey key, int recordCount, long digest, int length) {
    this(tableId, partition, key, recordCount, digest, NO_VALUE_DIGEST, length);
  }

  public BatchDescriptor(
      int tableId,
      int partition,
      ProducerKey key,
      int recordCount,
      long digest,
      int valueDigest,
      int length) {
    this(tableId, partition, key, recordCount, digest, valueDigest, length, false);
  }

  public BatchDescriptor toRefused() {
    return new BatchDescriptor(
        tableId, partition, key, recordCount, digest, valueDigest, 0, isPathChange);
  }

  BatchDescriptor toPathChange() {
    return new BatchDescriptor(
        tableId, partition, key, recordCount, digest, valueDigest, length, true);
  }

  public boolean isRefused() {
    return length == 0;
  }

  static BatchDescriptor readFrom(WireReader reader) {
    return new BatchDescriptor(
        reader.readVarInt(),
        reader.readVarInt(),
        ProducerKey.readFrom(reader),
        reader.readVarInt(),
        reader.readLong(),
        reader.getVersion() == 3 ? NO_VALUE_DIGEST : reader.readInt(),
        reader.readVarInt());
  }

  /** Omits {@code isPathChange}, which {@link CommandCodec} writes at the end of the command. */
  void writeTo(WireWriter writer) {
    key.writeTo(writer.writeVarInt(tableId).writeVarInt(partition));
    writer.writeVarInt(recordCount).writeLong(digest).writeInt(valueDigest).writeVarInt(length);
  }
}
