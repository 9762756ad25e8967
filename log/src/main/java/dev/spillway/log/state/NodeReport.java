package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What a node tells all others about its dataflow, about ten times a second.
 *
 * @param isReshaped whether the node's router runs the burst plan
 * @param overloadReason why the whole cluster should refuse input, or an empty string
 * @param freeDiskBytes rounded down, so that it rarely changes the report
 */
public record NodeReport(
    int workerCount,
    boolean isReshaped,
    long backlogMillis,
    String overloadReason,
    long freeDiskBytes) {
  public static final NodeReport IDLE = new NodeReport(0, false, 0, "");

  private static final int DISK_STEPS_PER_DOUBLING = 8;

  /** The dataflow's part, to which the log adds its measurements. */
  public NodeReport(
      int workerCount, boolean isReshaped, long backlogMillis, String overloadReason) {
    this(workerCount, isReshaped, backlogMillis, overloadReason, 0);
  }

  public NodeReport withFreeDiskBytes(long byteCount) {
    long stepBytes = Math.max(1, Long.highestOneBit(byteCount) / DISK_STEPS_PER_DOUBLING);
    return new NodeReport(
        workerCount, isReshaped, backlogMillis, overloadReason, byteCount - byteCount % stepBytes);
  }

  public static NodeReport readFrom(WireReader reader) {
    return new NodeReport(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readString(),
        readFreeDiskBytes(reader));
  }

  private static long readFreeDiskBytes(WireReader reader) {
    if (reader.getVersion() == 3) {
      reader.readVarLong(); // The input latency.
    }
    return reader.readVarLong();
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(workerCount).writeBoolean(isReshaped).writeVarLong(backlogMillis);
    writer.writeString(overloadReason).writeVarLong(freeDiskBytes);
  }
}
