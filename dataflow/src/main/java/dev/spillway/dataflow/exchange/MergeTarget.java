package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.PendingWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One merge of one window or pane.
 *
 * @param paneEndMillis 0 for the window itself
 * @param generation see {@link PendingWindow#getGeneration}
 * @param group the key group if the merge ends in candidates, and otherwise the result group
 */
public record MergeTarget(
    int outputId,
    long windowStartMillis,
    long paneEndMillis,
    int generation,
    Kind kind,
    int group) {
  private static final Kind[] KINDS = Kind.values();

  /** Within a window, a merge waits only for those of earlier kinds. */
  public enum Kind {
    /** Merges cover units and panes into a result, or cover units into a pane. */
    DIRECT,
    /** Merges cover units and panes into top-k candidates. */
    CANDIDATES,
    /** Merges top-k candidates into a result. */
    RANKING,
    /** Merges the dead letters of some cover units into a result. */
    DEAD_LETTERS
  }

  public static MergeTarget create(PendingWindow window, Kind kind, int group) {
    return new MergeTarget(
        window.outputId(),
        window.windowStartMillis(),
        window.isPane() ? window.endMillis() : 0,
        window.getGeneration(),
        kind,
        group);
  }

  /** Returns the merges that take the groups of cover units, by key group. */
  public static List<MergeTarget> listKeyGroupTargets(PendingWindow window) {
    Kind kind = window.isRanked() ? Kind.CANDIDATES : Kind.DIRECT;
    return IntStream.range(0, window.getKeyGroupCount())
        .mapToObj(group -> create(window, kind, group))
        .toList();
  }

  /** Returns all merges that the input of {@code window} needs so far. */
  public static List<MergeTarget> listAll(PendingWindow window) {
    List<MergeTarget> targets = new ArrayList<>(listKeyGroupTargets(window));
    for (int group = 0; group < window.getResultGroupCount(); group++) {
      if (group >= window.getRowGroupCount()) {
        targets.add(create(window, Kind.DEAD_LETTERS, group));
      } else if (window.isRanked()) {
        targets.add(create(window, Kind.RANKING, group));
      }
    }
    return targets;
  }

  public boolean isRanking() {
    return kind == Kind.RANKING;
  }

  public boolean endsInResult() {
    return kind != Kind.CANDIDATES;
  }

  /** Returns the engine's id of the state that this merge holds. */
  public int getStateId() {
    return kind == Kind.DEAD_LETTERS ? -Math.abs(outputId) : outputId;
  }

  public MergeTarget withGroup(Kind otherKind, int otherGroup) {
    return new MergeTarget(
        outputId, windowStartMillis, paneEndMillis, generation, otherKind, otherGroup);
  }

  static MergeTarget readFrom(WireReader reader) {
    return new MergeTarget(
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readEnum(KINDS),
        reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    writer.writeSignedVarLong(outputId).writeVarLong(windowStartMillis).writeVarLong(paneEndMillis);
    writer.writeVarInt(generation).writeEnum(kind).writeVarInt(group);
  }
}
