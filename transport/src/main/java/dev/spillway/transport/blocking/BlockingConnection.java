package dev.spillway.transport.blocking;

import dev.spillway.transport.Address;
import dev.spillway.transport.Frames;
import dev.spillway.transport.security.Credential;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.ReleaseInfo;
import dev.spillway.transport.security.TlsSettings;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection on a blocking socket, for workers and launchers. It loads neither
 * Netty nor a logger, because start-up time matters there. One thread receives; any thread may send
 * or close.
 */
public final class BlockingConnection implements Closeable {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int BUFFER_BYTES = 64 << 10;

  /** The socket below TLS. Closing it never waits for a blocked sender. */
  private final Socket socket;

  private final DataInputStream input;
  private final DataOutputStream output;

  private BlockingConnection(Socket socket, Socket stream) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    input = new DataInputStream(new BufferedInputStream(stream.getInputStream(), BUFFER_BYTES));
    output = new DataOutputStream(new BufferedOutputStream(stream.getOutputStream(), BUFFER_BYTES));
  }

  /** Connects to a node, with TLS if {@code tlsCaFile} is given. */
  public static BlockingConnection connect(
      Address address, Credential credential, @Nullable Path tlsCaFile) throws IOException {
    return connect(address, credential, new byte[0], tlsCaFile);
  }

  /** Connects with an {@code attachment}, which the handshake authenticates. */
  public static BlockingConnection connect(
      Address address, Credential credential, byte[] attachment, @Nullable Path tlsCaFile)
      throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    try {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      BlockingConnection connection =
          new BlockingConnection(
              socket, tlsCaFile == null ? socket : startClientTls(socket, address, tlsCaFile));
      Handshake.Client handshake = new Handshake.Client(credential, ReleaseInfo.CLIENT, attachment);
      connection.send(handshake.getHello());
      connection.send(handshake.answerChallenge(connection.receiveHandshakeFrame()));
      socket.setSoTimeout(0);
      return connection;
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  /**
   * Makes {@link #receive} throw after this much silence, which ends the connection. 0 disables.
   */
  public void setReceiveTimeout(int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
  }

  /** Returns the next message in a new heap buffer, or null at the end of the stream. */
  public @Nullable ByteBuffer receive() throws IOException {
    return receiveFrame(Frames.MAX_CONNECTION_BYTES);
  }

  /** Sends the concatenation of {@code parts}, whose positions do not change. */
  public synchronized void send(ByteBuffer... parts) throws IOException {
    output.writeInt(Frames.getLength(parts));
    for (ByteBuffer part : parts) {
      ByteBuffer source =
          part.hasArray() ? part : ByteBuffer.allocate(part.remaining()).put(part.slice()).flip();
      writeArray(source);
    }
    output.flush();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released even if close reports an error.
    }
  }

  private void writeArray(ByteBuffer source) throws IOException {
    output.write(source.array(), source.arrayOffset() + source.position(), source.remaining());
  }

  private ByteBuffer receiveHandshakeFrame() throws IOException {
    ByteBuffer frame = receiveFrame(Frames.MAX_HANDSHAKE_BYTES);
    if (frame == null) {
      throw new EOFException(
          "the remote side closed the connection during the handshake, as one of release 0.6.0 or earlier does; its log has the reason");
    }
    return frame;
  }

  private @Nullable ByteBuffer receiveFrame(int maxLength) throws IOException {
    int length;
    try {
      length = input.readInt();
    } catch (EOFException e) {
      return null;
    }
    byte[] frame = new byte[Frames.checkLength(length, maxLength)];
    input.readFully(frame);
    return ByteBuffer.wrap(frame);
  }

  private static Socket startClientTls(Socket socket, Address address, Path caFile)
      throws IOException {
    SSLSocket secured =
        (SSLSocket)
            TlsSettings.createClientContext(caFile)
                .getSocketFactory()
                .createSocket(socket, address.host(), address.port(), true);
    secured.setSSLParameters(TlsSettings.createClientParameters());
    return secured;
  }
}
