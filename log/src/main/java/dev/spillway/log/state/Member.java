package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * A node of the cluster.
 *
 * @param incarnation the node's latest registration, unique in the cluster's life, or 0
 * @param token the random number with which the node asked for that incarnation
 * @param isLive false once the incarnation is fenced, which is permanent
 * @param isDraining whether the node is handing over its work in order to leave
 * @param sinceMillis when {@code isLive} last changed
 */
public record Member(
    int nodeId,
    int incarnation,
    long token,
    NodeAddresses addresses,
    boolean isLive,
    boolean isDraining,
    long sinceMillis) {

  /** Returns whether the node takes partitions, key groups and new replicas. */
  public boolean isActive() {
    return isLive && !isDraining;
  }

  static Member readFrom(WireReader reader) {
    return new Member(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readLong(),
        NodeAddresses.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    addresses.writeTo(writer.writeVarInt(nodeId).writeVarInt(incarnation).writeLong(token));
    writer.writeBoolean(isLive).writeBoolean(isDraining).writeVarLong(sinceMillis);
  }
}
