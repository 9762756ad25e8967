package dev.spillway.transport;

import java.nio.ByteBuffer;

/** An ordered stream of messages between a node and a worker or a launcher. */
public interface Connection {
  /** Sends the concatenation of {@code parts}, or nothing if the connection is closed. */
  void send(ByteBuffer... parts);

  void close();
}
