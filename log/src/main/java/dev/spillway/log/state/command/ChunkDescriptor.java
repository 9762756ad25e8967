package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * Where a chunk is stored and what it must contain.
 *
 * @param checksum the CRC-32C of the content
 * @param replicas the ids of the nodes that must hold it. One that lacks it fetches it
 * @param lastIncarnation the newest incarnation that the sender knew when it began to replicate
 */
public record ChunkDescriptor(
    long chunkId, int length, int checksum, List<Integer> replicas, int lastIncarnation) {
  /** The number of nodes that should hold each chunk. */
  public static final int REPLICA_COUNT = 3;

  public static ChunkDescriptor readFrom(WireReader reader) {
    return new ChunkDescriptor(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readInt(),
        reader.readList(WireReader::readVarInt),
        reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(chunkId).writeVarInt(length).writeInt(checksum);
    writer
        .writeList(replicas, (nodeId, target) -> target.writeVarInt(nodeId))
        .writeVarInt(lastIncarnation);
  }
}
