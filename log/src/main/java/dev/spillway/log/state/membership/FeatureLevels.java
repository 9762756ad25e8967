package dev.spillway.log.state.membership;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The cluster's feature level, and the {@link Release} of each node.
 *
 * <p>The invariant: every registered node supports the committed level, which never falls. A new
 * cluster takes the highest level of its first node. If that node supports levels 1 to 2, a node
 * that supports 2 to 3 can join, and one that supports only level 1 cannot.
 */
public final class FeatureLevels {
  private final Map<Integer, Release> releasesByNodeId = new TreeMap<>();
  private int committedLevel = Release.FIRST_LEVEL;

  public int getCommittedLevel() {
    return committedLevel;
  }

  /** Returns the release with which a member last registered. A seed may not have registered. */
  public Optional<Release> findRelease(int nodeId) {
    return Optional.ofNullable(releasesByNodeId.get(nodeId));
  }

  /** {@code isFirstNode} is whether no node has ever registered before. */
  public void addNode(int nodeId, Release release, boolean isFirstNode) {
    if (isFirstNode) {
      committedLevel = release.maxLevel();
    }
    releasesByNodeId.put(nodeId, release);
  }

  public void removeNode(int nodeId) {
    releasesByNodeId.remove(nodeId);
  }

  /** Every member must support {@code level}. */
  public void raiseLevel(int level) {
    committedLevel = Math.max(committedLevel, level);
  }

  public void restore(WireReader reader) {
    committedLevel = reader.readVarInt();
    for (int count = reader.readCount(); count > 0; count--) {
      releasesByNodeId.put(reader.readVarInt(), Release.readFrom(reader));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(committedLevel).writeVarInt(releasesByNodeId.size());
    releasesByNodeId.forEach((nodeId, release) -> release.writeTo(writer.writeVarInt(nodeId)));
  }
}
