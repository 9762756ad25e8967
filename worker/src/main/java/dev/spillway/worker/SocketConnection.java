package dev.spillway.worker;

import dev.spillway.transport.Connection;
import dev.spillway.transport.blocking.BlockingConnection;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Sends on a blocking socket. A failed send closes it, which the receiving thread notices. */
public final class SocketConnection implements Connection {
  private final BlockingConnection socket;

  public SocketConnection(BlockingConnection socket) {
    this.socket = socket;
  }

  @Override
  public void send(ByteBuffer... parts) {
    try {
      socket.send(parts);
    } catch (IOException e) {
      socket.close();
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
