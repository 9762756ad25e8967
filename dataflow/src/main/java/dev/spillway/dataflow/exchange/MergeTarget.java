package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Names one merge: a group of one stage of one window or pane.
 *
 * @param generation see {@link PendingInterval#getGeneration}
 */
public record MergeTarget(IntervalId intervalId, int generation, int stageIndex, int group) {
  public static MergeTarget create(PendingStage stage, int group) {
    PendingInterval interval = stage.getInterval();
    return new MergeTarget(interval.getId(), interval.getGeneration(), stage.getIndex(), group);
  }

  /** Returns the merges that the input of {@code stage} needs so far, by group. */
  public static List<MergeTarget> listAll(PendingStage stage) {
    return IntStream.range(0, stage.getGroupCount())
        .mapToObj(group -> create(stage, group))
        .toList();
  }

  public OutputId outputId() {
    return intervalId.outputId();
  }

  /** Returns another merge of the same interval and generation. */
  public MergeTarget withStage(int otherStageIndex, int otherGroup) {
    return new MergeTarget(intervalId, generation, otherStageIndex, otherGroup);
  }

  static MergeTarget readFrom(WireReader reader) {
    return new MergeTarget(
        IntervalId.readFrom(reader), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    intervalId.writeTo(writer);
    writer.writeVarInt(generation).writeVarInt(stageIndex).writeVarInt(group);
  }
}
