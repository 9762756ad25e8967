package dev.spillway.testkit.generator;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;

/**
 * The connection between the coordinator and a generator process or an oracle worker: a version
 * number, then one zstd stream in each direction. It carries the arguments and results of the
 * {@link Shard} methods in their fixed order, or the tasks of an {@link OraclePool}, and no
 * addresses, credentials, paths or code.
 */
final class ShardChannel implements Closeable {
  private static final int MAGIC_AND_VERSION = 0x53504c06;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int BUFFER_BYTES = 1 << 17;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The number of round trips from which the coordinator estimates a generator's clock. */
  static final int CLOCK_PROBE_COUNT = 50;

  private final Socket socket;
  final DataInputStream input;
  final DataOutputStream output;

  ShardChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    new DataOutputStream(socket.getOutputStream()).writeInt(MAGIC_AND_VERSION);
    int version = new DataInputStream(socket.getInputStream()).readInt();
    if (version != MAGIC_AND_VERSION) {
      socket.close();
      throw new IOException(
          "%s sent protocol version %08x, expected %08x"
              .formatted(socket.getRemoteSocketAddress(), version, MAGIC_AND_VERSION));
    }
    socket.setSoTimeout(0);
    input =
        new DataInputStream(
            new BufferedInputStream(new ZstdInputStream(socket.getInputStream()), BUFFER_BYTES));
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                new ZstdOutputStream(socket.getOutputStream(), 1), BUFFER_BYTES));
  }

  void sendJson(Object message) throws IOException {
    byte[] bytes = JSON.writeValueAsBytes(message);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  <T> T receiveJson(Class<T> type) throws IOException {
    return JSON.readValue(readBytes(input), type);
  }

  void sendLong(long value) throws IOException {
    output.writeLong(value);
    output.flush();
  }

  /** Reads a byte array that is preceded by its length. */
  static byte[] readBytes(DataInput input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "message length must be between 0 and %d, got %d".formatted(MAX_MESSAGE_BYTES, length));
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
