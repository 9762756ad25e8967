package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.ClusterSettings;

/**
 * One merge of one window: a key group, or the second stage of an overall top-k.
 *
 * @param group the key group, or {@link #RANKING_GROUP}
 */
record MergeTarget(int outputId, long windowStartMillis, int group) {
  static final int RANKING_GROUP = ClusterSettings.RANKING_GROUP;

  boolean isRanking() {
    return group == RANKING_GROUP;
  }

  MergeTarget withGroup(int otherGroup) {
    return new MergeTarget(outputId, windowStartMillis, otherGroup);
  }

  static MergeTarget readFrom(WireReader reader) {
    return new MergeTarget(
        (int) reader.readSignedVarLong(), reader.readVarLong(), (int) reader.readSignedVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeSignedVarLong(outputId).writeVarLong(windowStartMillis).writeSignedVarLong(group);
  }
}
