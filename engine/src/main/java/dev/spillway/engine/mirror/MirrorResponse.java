package dev.spillway.engine.mirror;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The answer to a {@link MirrorRequest}.
 *
 * @param clusterId 0 if the node does not know its cluster's state. It then has no other content
 * @param listMillis the sequencer's time on the node, at which exactly {@code names} are needed
 */
public record MirrorResponse(
    long clusterId, long listMillis, List<String> names, List<Update> updates) {
  /**
   * What moves one mirror from the position of the request to {@code position}.
   *
   * @param isRestart whether the mirror is emptied first
   */
  public record Update(
      String name, boolean isRestart, List<ChangeBlock> blocks, MirrorPosition position) {
    private static Update readFrom(WireReader reader) {
      return new Update(
          reader.readString(),
          reader.readBoolean(),
          reader.readList(ChangeBlock::readFrom),
          MirrorPosition.readFrom(reader));
    }

    private void writeTo(WireWriter writer) {
      writer.writeString(name).writeBoolean(isRestart).writeList(blocks, ChangeBlock::writeTo);
      position.writeTo(writer);
    }
  }

  public static MirrorResponse decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    return new MirrorResponse(
        reader.readLong(),
        reader.readVarLong(),
        reader.readList(WireReader::readString),
        reader.readList(Update::readFrom));
  }

  public ByteBuffer encode() {
    return new WireWriter()
        .writeLong(clusterId)
        .writeVarLong(listMillis)
        .writeList(names, (name, writer) -> writer.writeString(name))
        .writeList(updates, Update::writeTo)
        .toBuffer();
  }
}
