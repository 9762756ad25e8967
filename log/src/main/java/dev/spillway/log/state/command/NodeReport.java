package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What a node tells all others about its dataflow, about ten times a second.
 *
 * @param isReshaped whether the node's router runs the burst plan
 * @param refusals one for each table whose input the node refuses, or has just refused
 * @param freeDiskBytes rounded down, so that it rarely changes the report
 */
public record NodeReport(
    int workerCount,
    boolean isReshaped,
    long backlogMillis,
    List<Refusal> refusals,
    long freeDiskBytes,
    List<Stall> stalls) {
  public static final NodeReport IDLE = new NodeReport(0, false, 0, List.of());

  private static final int DISK_STEPS_PER_DOUBLING = 8;

  /** The dataflow's part, to which the log adds its measurements. */
  public NodeReport(
      int workerCount, boolean isReshaped, long backlogMillis, List<Refusal> refusals) {
    this(workerCount, isReshaped, backlogMillis, refusals, 0, List.of());
  }

  public NodeReport withStalls(List<Stall> currentStalls) {
    return new NodeReport(
        workerCount, isReshaped, backlogMillis, refusals, freeDiskBytes, currentStalls);
  }

  public NodeReport withFreeDiskBytes(long byteCount) {
    long stepBytes = Math.max(1, Long.highestOneBit(byteCount) / DISK_STEPS_PER_DOUBLING);
    return new NodeReport(
        workerCount,
        isReshaped,
        backlogMillis,
        refusals,
        byteCount - byteCount % stepBytes,
        stalls);
  }

  /** Returns why this node makes all nodes refuse a table. */
  public Optional<String> findOverloadReason() {
    return refusals.stream().filter(Refusal::isClusterWide).map(Refusal::reason).findFirst();
  }

  public static NodeReport readFrom(WireReader reader) {
    return new NodeReport(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        readRefusals(reader),
        readFreeDiskBytes(reader),
        reader.getVersion() > 8 ? List.copyOf(reader.readList(Stall::readFrom)) : List.of());
  }

  private static long readFreeDiskBytes(WireReader reader) {
    if (reader.getVersion() == 3) {
      reader.readVarLong(); // The input latency.
    }
    return reader.readVarLong();
  }

  private static List<Refusal> readRefusals(WireReader reader) {
    if (reader.getVersion() == 3) {
      reader.readString(); // One reason for all tables, from a node that has stopped since.
      return List.of();
    }
    return List.copyOf(reader.readList(Refusal::readFrom));
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(workerCount).writeBoolean(isReshaped).writeVarLong(backlogMillis);
    writer.writeList(refusals, Refusal::writeTo).writeVarLong(freeDiskBytes);
    writer.writeList(stalls, Stall::writeTo);
  }
}
