package dev.spillway.transport;

import java.nio.ByteBuffer;

/**
 * Best-effort messages between nodes: any message may be lost, duplicated or reordered, but none is
 * altered. Every method may be called from any thread.
 */
public interface PeerNetwork {
  /** The largest message that {@link #send} accepts. A result of one group travels as one. */
  int MAX_MESSAGE_BYTES = 1 << 30;

  /** Only this call sets an address. A connection does not, because any cluster may have the id. */
  void setAddress(int nodeId, Address address);

  /** Delivers the messages of {@code channel} to {@code listener} on {@code scheduler}. */
  void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener);

  /** Tries once to open the connection that {@link #send} would need, unless it is open. */
  default void connect(int nodeId, PeerChannel channel) {}

  /**
   * Sends the concatenation of {@code parts} as one message. {@code nodeId} may be this node. The
   * buffers' positions do not change, and their content must not change afterwards.
   */
  void send(int nodeId, PeerChannel channel, ByteBuffer... parts);

  /** Like {@link #send} on {@link PeerChannel#CONSENSUS}, to whichever node has {@code address}. */
  void sendToAddress(Address address, ByteBuffer... parts);

  /**
   * Returns the recent necessary TCP retransmissions per {@link PeerChannel#CONSENSUS} message to
   * {@code nodeId}, or 0 if the operating system does not report them.
   */
  double getRetransmissionRate(int nodeId);
}
