package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.ViewDefinition;
import java.time.Duration;

/**
 * Settings that all nodes must agree on. The first leader commits its own.
 *
 * @param keyGroupCount the partitions of a keyed view, and so the fewest key groups that it has
 * @param partitionCount the partitions of each table
 * @param retentionMillis the age at which a published window is deleted
 * @param retentionBytes the total size of published results, counting one copy of each, or {@link
 *     #RETENTION_BYTES_FROM_DISKS}
 */
public record ClusterSettings(
    int keyGroupCount, int partitionCount, long retentionMillis, long retentionBytes) {
  public static final long RETENTION_BYTES_FROM_DISKS = 0;
  public static final long MIN_RETENTION_MILLIS = 1_000;
  public static final long MAX_RETENTION_MILLIS = Duration.ofDays(3650).toMillis();

  /**
   * The default {@code retentionBytes} of entry version 3, and of version 4 until a disk is known.
   */
  public static final long INITIAL_RETENTION_BYTES = 1L << 30;

  /**
   * Returns the defaults for a cluster that starts with {@code nodeCount} nodes. Where that is few
   * enough, a node has one partition for each other node, so that they share its load evenly if it
   * fails.
   */
  public static ClusterSettings forNodeCount(int nodeCount) {
    int partitionCount = nodeCount * Math.clamp(nodeCount - 1, 4, 8);
    return new ClusterSettings(
        nodeCount, partitionCount, Duration.ofDays(1).toMillis(), RETENTION_BYTES_FROM_DISKS);
  }

  public ClusterSettings withRetention(Command.SetRetention change) {
    return new ClusterSettings(
        keyGroupCount,
        partitionCount,
        change.millis().orElse(retentionMillis),
        change.bytes().orElse(retentionBytes));
  }

  /** Returns the number of Kafka partitions of a new {@code view}. */
  public int getResultGroupCount(ViewDefinition view) {
    return view.getDistribution().getResultGroupCount(keyGroupCount);
  }

  public static ClusterSettings readFrom(WireReader reader) {
    int keyGroupCount = reader.readVarInt();
    int partitionCount = reader.readVarInt();
    long retentionMillis = reader.readVarLong();
    long retentionBytes = reader.readVarLong();
    // Version 3 stored its default as a size. A node that is configured with that size sets it
    // again.
    boolean isDefault = reader.getVersion() == 3 && retentionBytes == INITIAL_RETENTION_BYTES;
    return new ClusterSettings(
        keyGroupCount,
        partitionCount,
        retentionMillis,
        isDefault ? RETENTION_BYTES_FROM_DISKS : retentionBytes);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(keyGroupCount).writeVarInt(partitionCount);
    writer.writeVarLong(retentionMillis).writeVarLong(retentionBytes);
  }
}
