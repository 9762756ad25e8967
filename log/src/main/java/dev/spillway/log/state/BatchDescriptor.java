package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What the sequencer knows of a batch. The batches of a chunk lie back to back, in order.
 *
 * @param length 0 for a batch that its node refused and did not store. It is sequenced all the
 *     same, because only the sequencer can tell that it is a retry of a committed batch
 */
public record BatchDescriptor(
    int tableId, int partition, ProducerKey key, int recordCount, long digest, int length) {

  public BatchDescriptor toRefused() {
    return new BatchDescriptor(tableId, partition, key, recordCount, digest, 0);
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
        reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    key.writeTo(writer.writeVarInt(tableId).writeVarInt(partition));
    writer.writeVarInt(recordCount).writeLong(digest).writeVarInt(length);
  }
}
