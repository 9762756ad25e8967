package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The wire protocol between the nodes that hold contributions and the owners that merge them. */
final class Exchange {
  private static final int VERSION = 1;
  private static final Kind[] KINDS = Kind.values();

  private final PeerNetwork network;
  private final int maxMessageBytes;
  private final Map<Integer, Reassembly> reassemblyBySender = new HashMap<>();
  private long nextFragmentedId;

  private enum Kind {
    PUSH,
    PULL,
    FRAGMENT
  }

  /** Receives decoded messages. */
  interface Receiver {
    /** {@code epoch} is the membership epoch under which the sender chose this node. */
    void onPush(int senderId, int epoch, List<Contribution> contributions);

    void onPull(int senderId, List<ContributionId> ids);
  }

  private record Reassembly(long id, TreeMap<Integer, ByteBuffer> fragments) {}

  Exchange(PeerNetwork network, int incarnation, int maxMessageBytes) {
    this.network = network;
    this.maxMessageBytes = maxMessageBytes;
    this.nextFragmentedId = (long) incarnation << Integer.SIZE;
  }

  /** Sends {@code contributions} in as few messages as the size limit allows. */
  void push(int nodeId, int epoch, List<Contribution> contributions) {
    ByteBuffer header = startMessage(Kind.PUSH).writeVarInt(epoch).toBuffer();
    List<ByteBuffer> parts = new ArrayList<>(List.of(header));
    long byteCount = header.remaining();
    for (Contribution contribution : contributions) {
      ByteBuffer contributionHeader = contribution.encodeHeader();
      int addedBytes = contributionHeader.remaining() + contribution.rows().remaining();
      if (parts.size() > 1 && byteCount + addedBytes > maxMessageBytes) {
        send(nodeId, parts, byteCount);
        parts = new ArrayList<>(List.of(header));
        byteCount = header.remaining();
      }
      parts.add(contributionHeader);
      parts.add(contribution.rows());
      byteCount += addedBytes;
    }
    send(nodeId, parts, byteCount);
  }

  void pull(int nodeId, List<ContributionId> ids) {
    WireWriter message = startMessage(Kind.PULL).writeList(ids, ContributionId::writeTo);
    network.send(nodeId, PeerChannel.EXCHANGE, message.toBuffer());
  }

  /** Decodes {@code message}, or throws {@code FormatException}. */
  void receive(int senderId, ByteBuffer message, Receiver receiver) {
    WireReader reader = new WireReader(message);
    reader.readVersion("exchange message", VERSION);
    switch (reader.readEnum(KINDS)) {
      case PUSH -> {
        int epoch = reader.readVarInt();
        List<Contribution> contributions = new ArrayList<>();
        while (reader.remaining() > 0) {
          contributions.add(Contribution.readFrom(reader));
        }
        receiver.onPush(senderId, epoch, contributions);
      }
      case PULL -> receiver.onPull(senderId, reader.readList(ContributionId::readFrom));
      case FRAGMENT -> receiveFragment(senderId, reader, receiver);
    }
  }

  /** Sends one message, in fragments if a single contribution exceeds the size limit. */
  private void send(int nodeId, List<ByteBuffer> parts, long byteCount) {
    if (byteCount <= maxMessageBytes) {
      network.send(nodeId, PeerChannel.EXCHANGE, parts.toArray(ByteBuffer[]::new));
      return;
    }
    ByteBuffer message = concatenate(parts);
    long id = nextFragmentedId++;
    int fragmentCount = Math.ceilDiv(message.remaining(), maxMessageBytes);
    for (int index = 0; index < fragmentCount; index++) {
      int offset = index * maxMessageBytes;
      WireWriter header = startMessage(Kind.FRAGMENT).writeVarLong(id);
      header.writeVarInt(index).writeVarInt(fragmentCount);
      ByteBuffer fragment =
          message.slice(offset, Math.min(maxMessageBytes, message.remaining() - offset));
      network.send(nodeId, PeerChannel.EXCHANGE, header.toBuffer(), fragment);
    }
  }

  /** Keeps one incomplete message per sender. The owner pulls what an abandoned one contained. */
  private void receiveFragment(int senderId, WireReader reader, Receiver receiver) {
    long id = reader.readVarLong();
    int index = reader.readVarInt();
    int fragmentCount = reader.readVarInt();
    Reassembly reassembly = reassemblyBySender.get(senderId);
    if (reassembly == null || reassembly.id != id) {
      reassembly = new Reassembly(id, new TreeMap<>());
      reassemblyBySender.put(senderId, reassembly);
    }
    reassembly.fragments.put(index, reader.readRaw(reader.remaining()));
    if (reassembly.fragments.size() == fragmentCount) {
      reassemblyBySender.remove(senderId);
      receive(senderId, concatenate(List.copyOf(reassembly.fragments.values())), receiver);
    }
  }

  private static WireWriter startMessage(Kind kind) {
    return new WireWriter().writeByte(VERSION).writeEnum(kind);
  }

  private static ByteBuffer concatenate(List<ByteBuffer> parts) {
    WireWriter writer = new WireWriter(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(writer::writeRaw);
    return writer.toBuffer().slice();
  }
}
