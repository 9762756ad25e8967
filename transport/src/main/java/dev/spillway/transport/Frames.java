package dev.spillway.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The framing of internal connections: a big-endian 32-bit length, then that many bytes. The first
 * frame of a connection carries the protocol version.
 */
public final class Frames {
  public static final int HEADER_BYTES = Integer.BYTES;

  /** The frame limit until the remote side is authenticated. */
  public static final int MAX_HANDSHAKE_BYTES = 1024;

  /** The frame limit to and from a worker or a launcher. */
  public static final int MAX_CONNECTION_BYTES = 128 << 20;

  private Frames() {}

  /** Returns the payload length of a frame made of {@code parts}. */
  public static int getLength(ByteBuffer... parts) {
    long length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    if (length > PeerNetwork.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message length " + length + " exceeds " + PeerNetwork.MAX_MESSAGE_BYTES + " bytes");
    }
    return (int) length;
  }

  /** Returns a received {@code length} if it is valid. */
  public static int checkLength(int length, int maxLength) throws ProtocolException {
    if (length < 0 || length > maxLength) {
      throw new ProtocolException(
          "frame length "
              + Integer.toUnsignedString(length)
              + " exceeds "
              + maxLength
              + " bytes; check the port, and that both sides agree on TLS");
    }
    return length;
  }

  public static ByteBuffer[] prependHeader(ByteBuffer header, ByteBuffer... parts) {
    ByteBuffer[] message = new ByteBuffer[parts.length + 1];
    message[0] = header;
    System.arraycopy(parts, 0, message, 1, parts.length);
    return message;
  }
}
