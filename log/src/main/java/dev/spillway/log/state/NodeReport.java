package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What a node tells all others about its dataflow, about ten times a second.
 *
 * @param isReshaped whether the node's router runs the burst plan
 * @param overloadReason why the whole cluster should refuse input, or an empty string
 */
public record NodeReport(
    int workerCount, boolean isReshaped, long backlogMillis, String overloadReason) {
  public static final NodeReport IDLE = new NodeReport(0, false, 0, "");

  public static NodeReport readFrom(WireReader reader) {
    return new NodeReport(
        reader.readVarInt(), reader.readBoolean(), reader.readVarLong(), reader.readString());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(workerCount).writeBoolean(isReshaped).writeVarLong(backlogMillis);
    writer.writeString(overloadReason);
  }
}
