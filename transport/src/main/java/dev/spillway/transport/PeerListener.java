package dev.spillway.transport;

import java.nio.ByteBuffer;

/** Receives the messages of one {@link PeerChannel}. */
public interface PeerListener {
  /** The listener may keep {@code message}, but must not modify its content. */
  void onMessage(int senderId, ByteBuffer message);

  /** Hints that an established connection from {@code nodeId} closed, as when its process exits. */
  default void onDisconnect(int nodeId) {}

  /**
   * Hints, after {@link #onDisconnect}, that nothing accepts connections at the address of {@code
   * nodeId} any more. Only {@link PeerChannel#CONSENSUS} reports it.
   */
  default void onExit(int nodeId) {}
}
