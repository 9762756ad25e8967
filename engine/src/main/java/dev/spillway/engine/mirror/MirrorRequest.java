package dev.spillway.engine.mirror;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks a node for what follows the positions of a host's mirrors, on a connection that carries only
 * such requests, one at a time. The node answers with a {@link MirrorResponse}.
 *
 * @param clusterId the cluster whose tables the mirrors have, or 0
 * @param positions by the name of a mirror
 */
public record MirrorRequest(long clusterId, Map<String, MirrorPosition> positions) {
  /** A node answers within this time, also if it has nothing to send. */
  public static final int MAX_WAIT_MILLIS = 200;

  /** No other first message of a worker or a launcher starts with this byte. */
  private static final int TAG = Format.MIRROR_REQUEST.getVersion();

  public static boolean isMirrorRequest(ByteBuffer message) {
    return message.hasRemaining() && message.get(message.position()) == TAG;
  }

  public static MirrorRequest decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    Format.MIRROR_REQUEST.readVersion(reader);
    long clusterId = reader.readLong();
    Map<String, MirrorPosition> positions = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      positions.put(reader.readString(), MirrorPosition.readFrom(reader));
    }
    return new MirrorRequest(clusterId, positions);
  }

  public ByteBuffer encode() {
    return new WireWriter()
        .writeByte(TAG)
        .writeLong(clusterId)
        .writeList(
            positions.entrySet(),
            (entry, writer) -> entry.getValue().writeTo(writer.writeString(entry.getKey())))
        .toBuffer();
  }
}
