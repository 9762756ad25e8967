package dev.spillway.worker.protocol;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * Asks a node for one chunk of a UDF jar, on a connection that carries only such requests. The node
 * answers with the chunk, with an empty message past the last one, or by closing the connection.
 */
public record JarRequest(String hash, int chunkIndex) {
  /** The length of every chunk but a jar's last. It is part of the stored format. */
  public static final int CHUNK_BYTES = 1 << 20;

  /** No other first message of a worker or a launcher starts with this byte. */
  private static final int TAG = Format.JAR_REQUEST.getVersion();

  public static boolean isJarRequest(ByteBuffer message) {
    return message.hasRemaining() && message.get(message.position()) == TAG;
  }

  public static JarRequest decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    Format.JAR_REQUEST.readVersion(reader);
    return new JarRequest(reader.readString(), reader.readVarInt());
  }

  public ByteBuffer encode() {
    return new WireWriter().writeByte(TAG).writeString(hash).writeVarInt(chunkIndex).toBuffer();
  }
}
