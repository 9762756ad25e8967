package dev.spillway.worker.protocol;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The only message from a launcher to a router, sent after changes and as a heartbeat.
 *
 * @param launcherId a random number, by which all routers sort the launchers
 * @param coreCount how many workers the host can run at full speed
 * @param freeSlotCount how many more workers the launcher would start now
 * @param endedWorkerIds the router's workers that were refused or have exited since the last report
 * @param zone the host's {@code node.zone}, or an empty string
 * @param needsOwnedWorkers whether the router must send {@link LauncherRequest.OwnedWorkers}
 * @param cpus those that the workers share with the launcher
 */
public record LauncherReport(
    long launcherId,
    int coreCount,
    int freeSlotCount,
    List<Long> endedWorkerIds,
    String zone,
    StartTimeouts startTimeouts,
    boolean needsOwnedWorkers,
    CpuSet cpus) {

  public static LauncherReport decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    Format.LAUNCHER_REPORT.readVersion(reader);
    return new LauncherReport(
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readList(WireReader::readLong),
        reader.readString(),
        new StartTimeouts(reader.readVarInt(), reader.readVarInt()),
        reader.readBoolean(),
        CpuSet.readFrom(reader));
  }

  public ByteBuffer encode() {
    WireWriter writer =
        new WireWriter()
            .writeByte(Format.LAUNCHER_REPORT.getVersion())
            .writeLong(launcherId)
            .writeVarInt(coreCount)
            .writeVarInt(freeSlotCount);
    writer
        .writeList(endedWorkerIds, (workerId, out) -> out.writeLong(workerId))
        .writeString(zone)
        .writeVarInt(startTimeouts.lateMillis())
        .writeVarInt(startTimeouts.cancelMillis())
        .writeBoolean(needsOwnedWorkers);
    cpus.writeTo(writer);
    return writer.toBuffer();
  }
}
