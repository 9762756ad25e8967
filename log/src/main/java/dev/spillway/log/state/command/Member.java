package dev.spillway.log.state.command;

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
 * @param rampStep the quarters of its partitions that the node leads, {@link #WARM_STEP} or {@link
 *     #SILENT_STEP}
 */
public record Member(
    int nodeId,
    int incarnation,
    long token,
    NodeAddresses addresses,
    boolean isLive,
    boolean isDraining,
    long sinceMillis,
    int rampStep) {

  /** The step at which a node has all its partitions, and also its key groups. */
  public static final int WARM_STEP = 5;

  /** The step at which a node has all its partitions, but no key groups and no first replicas. */
  public static final int ALL_PARTITIONS_STEP = 4;

  /** The step of a node that the leader does not hear. It has no work, but keeps its state. */
  public static final int SILENT_STEP = -1;

  /** Returns a seed that has not registered yet. */
  public static Member forSeed(int nodeId, NodeAddresses addresses, long sinceMillis) {
    return new Member(nodeId, 0, 0, addresses, false, false, sinceMillis, WARM_STEP);
  }

  /** Returns the node's failure domain, or {@link NodeAddresses#NO_ZONE}. */
  public String getZone() {
    return addresses.zone();
  }

  /** Returns whether the node takes new replicas, and work as far as its step allows. */
  public boolean isActive() {
    return isLive && !isDraining;
  }

  public boolean isWarm() {
    return rampStep == WARM_STEP;
  }

  /** Returns whether the node is live and leads partitions. */
  public boolean hasWork() {
    return isLive && rampStep > 0;
  }

  public boolean isSilent() {
    return isLive && rampStep == SILENT_STEP;
  }

  /** Returns whether the node is neither fenced nor silent. */
  public boolean isResponsive() {
    return isLive && !isSilent();
  }

  public Member toFenced(long nowMillis) {
    return new Member(
        nodeId, incarnation, token, addresses, false, isDraining, nowMillis, rampStep);
  }

  public Member toDraining() {
    return new Member(nodeId, incarnation, token, addresses, isLive, true, sinceMillis, rampStep);
  }

  public Member withRampStep(int step) {
    return new Member(nodeId, incarnation, token, addresses, isLive, isDraining, sinceMillis, step);
  }

  public static Member readFrom(WireReader reader) {
    return new Member(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readLong(),
        NodeAddresses.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    addresses.writeTo(writer.writeVarInt(nodeId).writeVarInt(incarnation).writeLong(token));
    writer
        .writeBoolean(isLive)
        .writeBoolean(isDraining)
        .writeVarLong(sinceMillis)
        .writeVarInt(rampStep);
  }
}
