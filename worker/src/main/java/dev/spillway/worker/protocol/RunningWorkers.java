package dev.spillway.worker.protocol;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/**
 * Tells a node all workers of the launcher {@code issuerId} that are starting or running. Only
 * their keys are valid. It is sent after each change, and twice a second.
 */
public record RunningWorkers(long issuerId, Set<Long> workerIds) {
  /** No other message of a launcher starts with this byte. */
  private static final int TAG = 101;

  public static boolean isRunningWorkers(ByteBuffer message) {
    return message.hasRemaining() && message.get(message.position()) == TAG;
  }

  /** Requires {@link #isRunningWorkers}. */
  public static RunningWorkers decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    var _ = reader.readByte();
    Format.RUNNING_WORKERS.readVersion(reader);
    return new RunningWorkers(reader.readLong(), Set.copyOf(reader.readList(WireReader::readLong)));
  }

  public ByteBuffer encode() {
    WireWriter writer =
        new WireWriter()
            .writeByte(TAG)
            .writeByte(Format.RUNNING_WORKERS.getVersion())
            .writeLong(issuerId);
    return writer.writeList(List.copyOf(workerIds), (id, out) -> out.writeLong(id)).toBuffer();
  }
}
