package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.ViewDefinition;
import java.time.Duration;

/**
 * Settings that all nodes must agree on. The first leader commits its own.
 *
 * @param keyGroupCount the key groups, and so the partitions, of a keyed view
 * @param partitionCount the partitions of each table
 * @param retentionMillis the age at which a published window is deleted
 * @param retentionBytes the total size of published results, counting one copy of each
 */
public record ClusterSettings(
    int keyGroupCount, int partitionCount, long retentionMillis, long retentionBytes) {

  /** Returns the defaults for a cluster that starts with {@code nodeCount} nodes. */
  public static ClusterSettings forNodeCount(int nodeCount) {
    return new ClusterSettings(nodeCount, 4 * nodeCount, Duration.ofDays(1).toMillis(), 1L << 30);
  }

  /** Returns the number of result groups, and so of Kafka partitions, of {@code view}. */
  public int getResultGroupCount(ViewDefinition view) {
    return view.getDistribution() == Distribution.KEYED ? keyGroupCount : 1;
  }

  static ClusterSettings readFrom(WireReader reader) {
    return new ClusterSettings(
        reader.readVarInt(), reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(keyGroupCount).writeVarInt(partitionCount);
    writer.writeVarLong(retentionMillis).writeVarLong(retentionBytes);
  }
}
