package dev.spillway.log.consensus.identity;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.store.LogPosition;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Tells another node which cluster the sender belongs to. No other message passes between nodes of
 * different clusters.
 *
 * @param isJoinable whether the sender is sure of {@code identity}, and empty nodes may adopt it
 * @param hasJoined whether the sender's disk has been part of a cluster that was fully created
 * @param isInitRequested whether the sender has just accepted {@code spillway init}
 * @param isReceiverMember whether a member of the sender's cluster has the receiver's address
 * @param isReceiverSeed whether the receiver's address is among the sender's seeds
 * @param isReceiverIdTaken in a reply, whether a responsive member elsewhere has the receiver's id
 * @param forcedPosition the end of the sender's log, if it is about to force a recovery
 */
record Announcement(
    Kind kind,
    ClusterIdentity identity,
    boolean isJoinable,
    boolean hasJoined,
    boolean hasLeader,
    boolean isInitRequested,
    boolean isReceiverMember,
    boolean isReceiverSeed,
    boolean isReceiverIdTaken,
    Optional<LogPosition> forcedPosition) {
  enum Kind {
    REQUEST,
    REPLY,
    /** Answers a request to a seed's address, which may be another name of the sender's own. */
    SEED_REPLY
  }

  static Announcement readFrom(WireReader reader) {
    return new Announcement(
        reader.readEnum(Kind.values()),
        ClusterIdentity.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readOptional(source -> new LogPosition(source.readVarInt(), source.readVarLong())));
  }

  ByteBuffer encode() {
    WireWriter writer = new WireWriter().writeEnum(kind);
    identity.writeTo(writer);
    writer.writeBoolean(isJoinable).writeBoolean(hasJoined).writeBoolean(hasLeader);
    writer.writeBoolean(isInitRequested).writeBoolean(isReceiverMember);
    writer.writeBoolean(isReceiverSeed).writeBoolean(isReceiverIdTaken);
    writer.writeOptional(
        forcedPosition,
        (position, target) -> target.writeVarInt(position.term()).writeVarLong(position.index()));
    return writer.toBuffer();
  }
}
