package dev.spillway.transport;

import java.nio.ByteBuffer;

/** Receives the events of one {@link Connection}. */
public interface ConnectionListener {
  /** The listener may keep {@code message}, but must not modify its content. */
  void onMessage(ByteBuffer message);

  /** Called once, whichever side closed the connection, also when it could not be established. */
  void onClose();
}
