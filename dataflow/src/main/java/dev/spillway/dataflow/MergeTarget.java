package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * One merge of one window.
 *
 * @param group the key group if the merge ends in candidates, and otherwise the result group
 */
record MergeTarget(int outputId, long windowStartMillis, Kind kind, int group) {
  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    /** Merges cover units into a result. */
    DIRECT,
    /** Merges cover units into top-k candidates. */
    CANDIDATES,
    /** Merges top-k candidates into a result. */
    RANKING
  }

  boolean isRanking() {
    return kind == Kind.RANKING;
  }

  boolean endsInResult() {
    return kind != Kind.CANDIDATES;
  }

  MergeTarget withGroup(Kind otherKind, int otherGroup) {
    return new MergeTarget(outputId, windowStartMillis, otherKind, otherGroup);
  }

  static MergeTarget readFrom(WireReader reader) {
    return new MergeTarget(
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readEnum(KINDS),
        reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    writer
        .writeSignedVarLong(outputId)
        .writeVarLong(windowStartMillis)
        .writeEnum(kind)
        .writeVarInt(group);
  }
}
