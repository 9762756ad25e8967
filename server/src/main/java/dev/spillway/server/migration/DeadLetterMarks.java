package dev.spillway.server.migration;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Command.OffsetRun;
import dev.spillway.server.migration.DeadLetterImport.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Converts rows of {@code dead_letters} to the commands of a {@link DeadLetterImport}. */
final class DeadLetterMarks {
  private record Target(int tableId, int partition, int outputId) {}

  private final Map<String, NavigableMap<Long, Input>> slicesByTableName = new HashMap<>();
  private final Map<Target, List<OffsetRun>> runsByTarget = new HashMap<>();

  DeadLetterMarks(List<Input> slices) {
    for (Input slice : slices) {
      slicesByTableName
          .computeIfAbsent(slice.plan().table().name(), _ -> new TreeMap<>())
          .put(slice.startMillis(), slice);
    }
  }

  /** Ignores a row unless its view aggregates its record again. */
  void addRow(DeadLetterRow row) {
    long arrivalMillis = row.getArrivalMillis();
    Optional.ofNullable(slicesByTableName.get(row.table()))
        .map(slices -> slices.floorEntry(arrivalMillis))
        .map(Map.Entry::getValue)
        .filter(slice -> arrivalMillis < slice.endMillis())
        .flatMap(slice -> findTarget(row, slice.plan()))
        .ifPresent(target -> addRun(target, row.offset(), Math.toIntExact(row.recordCount())));
  }

  private static Optional<Target> findTarget(DeadLetterRow row, TablePlan plan) {
    Optional<Integer> outputId =
        row.view() == null
            ? Optional.of(-plan.table().id())
            : plan.views().stream()
                .filter(view -> view.name().equals(row.view()))
                .map(ViewDefinition::id)
                .findFirst();
    return outputId.map(id -> new Target(plan.table().id(), row.partition(), id));
  }

  private void addRun(Target target, long firstOffset, int count) {
    runsByTarget
        .computeIfAbsent(target, _ -> new ArrayList<>())
        .add(new OffsetRun(firstOffset, count));
  }

  /** Returns the commands for the rows since the last call. */
  List<Command> removeCommands() {
    List<Command> commands = new ArrayList<>();
    runsByTarget.forEach(
        (target, runs) ->
            commands.add(
                new Command.ImportDeadLetters(
                    target.tableId, target.partition, target.outputId, runs)));
    runsByTarget.clear();
    return commands;
  }
}
