package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Why a node refuses the input of a table.
 *
 * @param reason the message for the producer
 * @param isClusterWide whether every node must refuse it, because all of them add to the cause
 */
public record Refusal(int tableId, Cause cause, String reason, boolean isClusterWide) {
  /** The resource that is exhausted. */
  public enum Cause {
    DELAY,
    BACKLOG,
    MEMORY,
    KEYS,
    DISK,
    REPLICATION,
    PRODUCERS,
    LOST_DATA,
    /** Steps of event time that the watermark keeps open. It needs feature level 2. */
    OPEN_STEPS
  }

  public static Refusal forOneNode(int tableId, Cause cause, String reason) {
    return new Refusal(tableId, cause, reason, false);
  }

  public Refusal withClusterWide(boolean value) {
    return new Refusal(tableId, cause, reason, value);
  }

  static Refusal readFrom(WireReader reader) {
    return new Refusal(
        reader.readVarInt(),
        reader.readEnum(Cause.values()),
        reader.readString(),
        reader.readBoolean());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(tableId).writeEnum(cause).writeString(reason).writeBoolean(isClusterWide);
  }
}
