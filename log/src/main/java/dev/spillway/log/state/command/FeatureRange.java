package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** The {@code FeatureLevels feature levels} at which a node can work, including both ends. */
public record FeatureRange(int minLevel, int maxLevel) {
  /** The level of a cluster that was created before levels were stored. */
  public static final int FIRST_LEVEL = 1;

  /** The levels of this release. */
  public static final FeatureRange SUPPORTED = new FeatureRange(FIRST_LEVEL, 1);

  public boolean contains(int level) {
    return minLevel <= level && level <= maxLevel;
  }

  public static FeatureRange readFrom(WireReader reader) {
    return new FeatureRange(reader.readVarInt(), reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(minLevel).writeVarInt(maxLevel);
  }
}
