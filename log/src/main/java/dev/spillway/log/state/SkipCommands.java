package dev.spillway.log.state;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Command;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Creates the command with which an operator gives up a record at which a view stalls. */
public final class SkipCommands {
  private SkipCommands() {}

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
        .filter(stall -> stall.viewIds().stream().anyMatch(isOfView))
        .flatMap(stall -> stall.poisonMark().stream())
        .filter(mark -> mark.partition() == partition && mark.offset() == offset)
        .map(Command.class::cast)
        .findFirst()
        .or(() -> isMarked ? Optional.of(new Command.Barrier()) : Optional.empty());
  }
}
