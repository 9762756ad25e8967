package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the size limit of results. Dead letters have a fixed part, so they cannot displace other
 * rows. Within a part, each history is guaranteed an equal share, and may use what the others
 * leave.
 */
final class RetentionBudget {

  /** Without a configured limit, results may take this fraction of each disk. */
  private static final int DISK_DIVISOR = 5;

  private static final int DEAD_LETTER_DIVISOR = 10;

  private final Map<Integer, Long> diskBytesByNodeId = new TreeMap<>();

  /** The highest limit that the disks have allowed since a node last left. */
  private long floorBytes;

  private int lastNodeCount;

  long getMinDiskBytes() {
    return diskBytesByNodeId.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  void setDiskBytes(int nodeId, long byteCount) {
    diskBytesByNodeId.put(nodeId, byteCount);
  }

  /**
   * Forgets the disks of a cluster that is restored on {@code nodeCount} other nodes. The limit
   * does not fall below what the restored results need.
   */
  void replaceDisks(int nodeCount, long viewBytes, long deadLetterBytes) {
    diskBytesByNodeId.clear();
    lastNodeCount = nodeCount;
    long requiredBytes =
        DEAD_LETTER_DIVISOR
            * Math.max(deadLetterBytes, Math.ceilDiv(viewBytes, DEAD_LETTER_DIVISOR - 1));
    floorBytes = Math.min(floorBytes, requiredBytes);
  }

  /**
   * Keeps a joining node or a replaced disk from lowering the limit: a smaller disk fills and is
   * then avoided. A drain lowers it only to what the largest remaining disks allow.
   */
  void updateFloor(ClusterSettings settings, Membership membership, int entryVersion) {
    diskBytesByNodeId
        .keySet()
        .removeIf(nodeId -> membership.findByNodeId(nodeId).map(Member::isDraining).orElse(true));
    int nodeCount = membership.getPermanentCount();
    if (settings.retentionBytes() != ClusterSettings.RETENTION_BYTES_FROM_DISKS) {
      floorBytes = 0;
    } else if (nodeCount < lastNodeCount && !diskBytesByNodeId.isEmpty()) {
      floorBytes = Math.min(floorBytes, computeLargestDisksBytes(entryVersion));
    } else if (nodeCount > 0 && diskBytesByNodeId.size() == nodeCount) {
      floorBytes = computeTotalBytes(settings, membership);
    }
    lastNodeCount = nodeCount;
  }

  /**
   * Returns whether no node has reported its disk, which it does after its configured limits. That
   * is so just after an upgrade from 0.1.0. Always false before the first {@link #updateFloor}.
   */
  boolean isLimitUnknown() {
    return lastNodeCount > 0 && diskBytesByNodeId.isEmpty();
  }

  /**
   * Returns the highest limit of any set of disks, so that a small one, which may be the next to be
   * drained, lowers nothing. Up to entry version 6, the set had to hold all replicas.
   */
  private long computeLargestDisksBytes(int entryVersion) {
    List<Long> sizes = diskBytesByNodeId.values().stream().sorted().toList().reversed();
    int minCount = entryVersion > 6 ? 1 : Math.min(sizes.size(), ChunkDescriptor.REPLICA_COUNT);
    return IntStream.rangeClosed(minCount, sizes.size())
        .mapToLong(count -> computeEvenBytes(sizes.get(count - 1), count))
        .max()
        .orElseThrow();
  }

  private static long computeEvenBytes(long minDiskBytes, int nodeCount) {
    return minDiskBytes
        / DISK_DIVISOR
        / Math.min(nodeCount, ChunkDescriptor.REPLICA_COUNT)
        * nodeCount;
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
    return Math.max(
        floorBytes,
        minDiskBytes == Long.MAX_VALUE
            ? ClusterSettings.INITIAL_RETENTION_BYTES
            : computeEvenBytes(minDiskBytes, nodeCount));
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
    if (reader.getVersion() > 4) {
      floorBytes = reader.readVarLong();
      lastNodeCount = reader.readVarInt();
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeList(
        diskBytesByNodeId.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeVarLong(entry.getValue()));
    writer.writeVarLong(floorBytes).writeVarInt(lastNodeCount);
  }
}
