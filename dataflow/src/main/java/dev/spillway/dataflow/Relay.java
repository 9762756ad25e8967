package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Clock;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/**
 * Carries exchange messages, through the sequencer's leader where two nodes cannot reach each
 * other. Neither of the two would be fenced, because both reach the leader, and without this class
 * every window would wait for the end of the partition. Main loop only.
 */
final class Relay {
  private static final int VERSION = 1;
  private static final Kind[] KINDS = Kind.values();

  /** A peer that has not answered a probe for this long is reached through the leader. */
  private static final long PROBE_TIMEOUT_MILLIS = 400;

  private final PeerNetwork network;
  private final Clock clock;
  private final IntSupplier leaderId;

  /** For each peer that owes an answer, the time from which it counts as unreachable. */
  private final Map<Integer, Long> probeDeadlines = new TreeMap<>();

  private enum Kind {
    DIRECT,
    PROBE,
    PROBE_ANSWER,
    /** To the leader, with the receiver's id. */
    FORWARD,
    /** From the leader, with the sender's id. */
    FORWARDED
  }

  /** {@code leaderId} returns -1 while there is no leader. */
  Relay(PeerNetwork network, Clock clock, IntSupplier leaderId) {
    this.network = network;
    this.clock = clock;
    this.leaderId = leaderId;
  }

  void send(int nodeId, ByteBuffer... parts) {
    Long deadlineMillis = probeDeadlines.get(nodeId);
    int relayId = leaderId.getAsInt();
    if (deadlineMillis != null
        && clock.getMonotonicMillis() >= deadlineMillis
        && relayId >= 0
        && relayId != nodeId) {
      sendMessage(relayId, startMessage(Kind.FORWARD).writeVarInt(nodeId), parts);
    } else {
      sendMessage(nodeId, startMessage(Kind.DIRECT), parts);
    }
  }

  /** Starts to test both directions of the link to a peer whose messages are overdue. */
  void suspectLink(int nodeId) {
    probeDeadlines.putIfAbsent(nodeId, clock.getMonotonicMillis() + PROBE_TIMEOUT_MILLIS);
  }

  /** Probes each suspected link, until its peer answers or is no longer live. */
  void sendProbes(IntPredicate isLive) {
    probeDeadlines.keySet().removeIf(nodeId -> !isLive.test(nodeId));
    probeDeadlines.keySet().forEach(nodeId -> sendMessage(nodeId, startMessage(Kind.PROBE)));
  }

  /** Passes a message for this node to {@code listener}, or throws {@code FormatException}. */
  void receive(int senderId, ByteBuffer message, PeerListener listener) {
    WireReader reader = new WireReader(message);
    reader.readVersion("relay message", VERSION);
    switch (reader.readEnum(KINDS)) {
      case DIRECT -> listener.onMessage(senderId, reader.readRaw(reader.remaining()));
      case PROBE -> sendMessage(senderId, startMessage(Kind.PROBE_ANSWER));
      case PROBE_ANSWER -> probeDeadlines.remove(senderId);
      case FORWARD -> {
        int receiverId = reader.readVarInt();
        WireWriter header = startMessage(Kind.FORWARDED).writeVarInt(senderId);
        sendMessage(receiverId, header, reader.readRaw(reader.remaining()));
      }
      case FORWARDED -> {
        int originId = reader.readVarInt();
        // The broken direction may be the one that the answer takes.
        probeDeadlines.put(originId, clock.getMonotonicMillis());
        listener.onMessage(originId, reader.readRaw(reader.remaining()));
      }
    }
  }

  private void sendMessage(int nodeId, WireWriter header, ByteBuffer... parts) {
    ByteBuffer[] message = new ByteBuffer[parts.length + 1];
    message[0] = header.toBuffer();
    System.arraycopy(parts, 0, message, 1, parts.length);
    network.send(nodeId, PeerChannel.EXCHANGE, message);
  }

  private static WireWriter startMessage(Kind kind) {
    return new WireWriter().writeByte(VERSION).writeEnum(kind);
  }
}
