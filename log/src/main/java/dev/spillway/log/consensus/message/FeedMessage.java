package dev.spillway.log.consensus.message;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * From the leader to every node, on {@link PeerChannel#SEQUENCER}: committed entries, a snapshot,
 * or only a sign of life.
 *
 * @param sentMillis the leader's monotonic time, which heartbeats return to it
 * @param areVotersSettled whether no voter is waiting to be replaced or promoted
 * @param entryCount the number of entries applied once this message is
 */
public record FeedMessage(
    int term,
    long sentMillis,
    List<Integer> voterIds,
    boolean areVotersSettled,
    long entryCount,
    List<ByteBuffer> entries,
    Optional<ByteBuffer> snapshot) {

  public static FeedMessage decode(ByteBuffer bytes) {
    WireReader reader = new WireReader(bytes);

    return new FeedMessage(
        reader.readVarInt(),
        reader.readLong(),
        reader.readList(WireReader::readVarInt),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readList(WireReader::readBuffer),
        reader.readOptional(WireReader::readBuffer));
  }

  public ByteBuffer encode() {
    WireWriter writer =
        new WireWriter(64 + (entries.isEmpty() ? 0 : entries.getFirst().remaining()));
    writer.writeVarInt(term).writeLong(sentMillis);
    writer.writeList(voterIds, (nodeId, target) -> target.writeVarInt(nodeId));
    writer.writeBoolean(areVotersSettled).writeVarLong(entryCount);
    writer.writeList(entries, (entry, target) -> target.writeBytes(entry));
    return writer.writeOptional(snapshot, (bytes, target) -> target.writeBytes(bytes)).toBuffer();
  }
}
