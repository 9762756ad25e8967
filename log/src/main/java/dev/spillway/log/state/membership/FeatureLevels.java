package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.FeatureRange;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The cluster's feature level, and the levels that its nodes support. A level names the formats and
 * the engine's rules that all nodes use, whatever their release.
 *
 * <p>The invariant: every registered node supports the committed level. A new cluster takes the
 * highest level of its first node. If that node supports levels 1 to 2, a node that supports 2 to 3
 * can join, and one that supports only level 1 cannot.
 */
public final class FeatureLevels {
  private final Map<Integer, FeatureRange> rangeByNodeId = new TreeMap<>();
  private int committedLevel = FeatureRange.FIRST_LEVEL;

  public int getCommittedLevel() {
    return committedLevel;
  }

  /** Returns the levels with which a member last registered. A seed may not have registered yet. */
  public Optional<FeatureRange> findRange(int nodeId) {
    return Optional.ofNullable(rangeByNodeId.get(nodeId));
  }

  public Optional<String> findRefusalReason(FeatureRange range) {
    if (range.contains(committedLevel)) {
      return Optional.empty();
    }
    return Optional.of(
        "the cluster is at feature level %d, but this release supports levels %d to %d; start this node with %s release"
            .formatted(
                committedLevel,
                range.minLevel(),
                range.maxLevel(),
                committedLevel > range.maxLevel() ? "a newer" : "an older"));
  }

  /** {@code isFirstNode} is whether no node has ever registered before. */
  public void addNode(int nodeId, FeatureRange range, boolean isFirstNode) {
    if (isFirstNode) {
      committedLevel = range.maxLevel();
    }
    rangeByNodeId.put(nodeId, range);
  }

  public void removeNode(int nodeId) {
    rangeByNodeId.remove(nodeId);
  }

  public void restore(WireReader reader) {
    committedLevel = reader.readVarInt();
    for (int count = reader.readCount(); count > 0; count--) {
      rangeByNodeId.put(reader.readVarInt(), FeatureRange.readFrom(reader));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(committedLevel).writeVarInt(rangeByNodeId.size());
    rangeByNodeId.forEach((nodeId, range) -> range.writeTo(writer.writeVarInt(nodeId)));
  }
}
