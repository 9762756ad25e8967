package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Divides the size limit of results. Dead letters have a fixed part, so they cannot displace other
 * rows. Within a part, each history is guaranteed an equal share, and may use what the others
 * leave.
 */
final class RetentionBudget {
  /** The limit until the size of a disk is known. */
  static final long INITIAL_BYTES = 1L << 30;

  /** Without a configured limit, results may take this fraction of each disk. */
  private static final int DISK_DIVISOR = 5;

  private static final int DEAD_LETTER_DIVISOR = 10;

  private final Map<Integer, Long> diskBytesByNodeId = new TreeMap<>();

  void setDiskBytes(int nodeId, long byteCount) {
    diskBytesByNodeId.put(nodeId, byteCount);
  }

  /** Replicas are spread evenly, so the smallest disk decides. A node that is down still counts. */
  long computeTotalBytes(ClusterSettings settings, Membership membership) {
    if (settings.retentionBytes() != ClusterSettings.RETENTION_BYTES_FROM_DISKS) {
      return settings.retentionBytes();
    }
    long minDiskBytes = Long.MAX_VALUE;
    for (Member member : membership.getMembers()) {
      minDiskBytes =
          Math.min(minDiskBytes, diskBytesByNodeId.getOrDefault(member.nodeId(), Long.MAX_VALUE));
    }
    int nodeCount = Math.max(1, membership.getPermanentCount());
    return minDiskBytes == Long.MAX_VALUE
        ? INITIAL_BYTES
        : minDiskBytes / DISK_DIVISOR / Math.min(nodeCount, ChunkTable.REPLICA_COUNT) * nodeCount;
  }

  static long computePartBytes(long totalBytes, boolean isDeadLetters) {
    long deadLetterBytes = totalBytes / DEAD_LETTER_DIVISOR;
    return isDeadLetters ? deadLetterBytes : totalBytes - deadLetterBytes;
  }

  /**
   * Returns the max-min fair share: the size to which the largest of {@code sizes} must be cut for
   * all to fit {@code partBytes}. Returns {@code partBytes} if they fit already.
   */
  static long computeFairBytes(long partBytes, long[] sizes) {
    Arrays.sort(sizes);
    long remainingBytes = partBytes;
    for (int index = 0; index < sizes.length; index++) {
      long shareBytes = remainingBytes / (sizes.length - index);
      if (sizes[index] > shareBytes) {
        return shareBytes;
      }
      remainingBytes -= sizes[index];
    }
    return partBytes;
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      diskBytesByNodeId.put(reader.readVarInt(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeList(
        diskBytesByNodeId.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeVarLong(entry.getValue()));
  }
}
