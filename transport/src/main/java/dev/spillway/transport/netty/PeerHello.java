package dev.spillway.transport.netty;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;

/** The handshake attachment of a connection between nodes. */
record PeerHello(int senderId, Address senderAddress, int receiverId, PeerChannel channel) {
  /** The {@code receiverId} of a connection to an address whose node is not known. */
  static final int ANY_NODE = -1;

  static PeerHello readFrom(WireReader reader) {
    return new PeerHello(
        reader.readVarInt(),
        Address.readFrom(reader),
        reader.readVarInt(),
        reader.readEnum(PeerChannel.values()));
  }

  byte[] toArray() {
    WireWriter writer = new WireWriter().writeVarInt(senderId);
    senderAddress.writeTo(writer);
    return writer.writeVarInt(receiverId).writeEnum(channel).toArray();
  }
}
