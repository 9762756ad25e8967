package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A node's report that views wait, because its executors fail for a cause that no record is known
 * to determine, or because it lacks the rows of a table that they join.
 *
 * @param poisonMark the mark that would skip the record at which they fail. It is empty until that
 *     record is known, and if the executors cannot even load the views
 */
public record Stall(
    Cause cause, List<Integer> viewIds, String reason, Optional<Command.Condemn> poisonMark) {
  /** The ordinals are part of the entry format. */
  public enum Cause {
    EXECUTORS,
    JOINED_TABLE
  }

  public Stall(List<Integer> viewIds, String reason, Optional<Command.Condemn> poisonMark) {
    this(Cause.EXECUTORS, viewIds, reason, poisonMark);
  }

  /**
   * Returns the command that skips a record, if a node reports that {@code view} waits for it. For
   * a record that is marked already, it is one without an effect.
   */
  public static Optional<Command> findSkipCommand(
      SequencerState state, ViewDefinition view, int partition, long offset) {
    List<ViewDefinition> members = view.listMembers();
    Predicate<Integer> isOfView =
        id -> id > 0 && members.stream().anyMatch(member -> member.id() == Collector.getViewId(id));
    boolean isMarked =
        members.stream()
            .map(member -> state.getPoisonedRecords().getReasons(member.getSourceId(), partition))
            .flatMap(reasons -> reasons.getOrDefault(offset, Map.of()).keySet().stream())
            .anyMatch(isOfView);
    return state.getNodes().getReports().stream()
        .flatMap(report -> report.stalls().stream())
        .filter(stall -> stall.viewIds.stream().anyMatch(isOfView))
        .flatMap(stall -> stall.poisonMark.stream())
        .filter(mark -> mark.partition() == partition && mark.offset() == offset)
        .map(Command.class::cast)
        .findFirst()
        .or(() -> isMarked ? Optional.of(new Command.Barrier()) : Optional.empty());
  }

  static Stall readFrom(WireReader reader) {
    return new Stall(
        reader.readEnum(Cause.values()),
        List.copyOf(reader.readList(WireReader::readVarInt)),
        reader.readString(),
        reader.readOptional(input -> (Command.Condemn) CommandCodec.read(input)));
  }

  void writeTo(WireWriter writer) {
    writer.writeEnum(cause).writeList(viewIds, (viewId, output) -> output.writeVarInt(viewId));
    writer.writeString(reason).writeOptional(poisonMark, CommandCodec::write);
  }

  /** Returns the reason, and what an operator can do about it for the view {@code viewName}. */
  public String formatMessage(String viewName) {
    if (cause == Cause.JOINED_TABLE) {
      return "view %s waits, because %s. It catches up once the rows are there"
          .formatted(viewName, reason);
    }
    String skipRemedy =
        poisonMark
            .map(
                mark ->
                    " give up the record with 'spillway skip record %s --partition %d --offset %d',"
                        .formatted(viewName, mark.partition(), mark.offset()))
            .orElse("");
    return ("view %s waits, because %s. New executors keep trying. Remove the cause, replace the"
            + " function with CREATE OR REPLACE FUNCTION,%s or drop the view")
        .formatted(viewName, reason, skipRemedy);
  }
}
