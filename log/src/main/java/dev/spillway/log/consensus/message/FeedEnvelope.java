package dev.spillway.log.consensus.message;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * An encoded {@link FeedMessage} on its way from the leader. In a large cluster the leader sends it
 * to a few relays only, and each passes it on to the nodes that its envelope names.
 */
public record FeedEnvelope(int leaderId, List<Integer> forwardIds, ByteBuffer message) {

  public static FeedEnvelope decode(ByteBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    Format.FEED_ENVELOPE.readVersion(reader);
    return new FeedEnvelope(
        reader.readVarInt(),
        reader.readList(WireReader::readVarInt),
        reader.readRaw(reader.remaining()));
  }

  public void forward(PeerNetwork network) {
    forwardIds.forEach(
        nodeId -> new FeedEnvelope(leaderId, List.of(), message).send(network, nodeId));
  }

  public void send(PeerNetwork network, int nodeId) {
    WireWriter header =
        new WireWriter(32).writeByte(Format.FEED_ENVELOPE.getVersion()).writeVarInt(leaderId);
    header.writeList(forwardIds, (forwardId, target) -> target.writeVarInt(forwardId));
    network.send(nodeId, PeerChannel.SEQUENCER, header.toBuffer(), message);
  }
}
