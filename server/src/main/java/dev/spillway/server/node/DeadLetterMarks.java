package dev.spillway.server.node;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Command.OffsetRun;
import dev.spillway.server.node.DeadLetterImport.Input;
import java.time.Instant;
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
  void addRow(JsonNode row) {
    long arrivalMillis = Instant.parse(row.required("arrival_time").asText()).toEpochMilli();
    Optional.ofNullable(slicesByTableName.get(row.required("table").asText()))
        .map(slices -> slices.floorEntry(arrivalMillis))
        .map(Map.Entry::getValue)
        .filter(slice -> arrivalMillis < slice.endMillis())
        .flatMap(slice -> findTarget(row, slice.plan()))
        .ifPresent(
            target ->
                addRun(target, row.required("offset").asLong(), row.path("record_count").asInt(1)));
  }

  private static Optional<Target> findTarget(JsonNode row, TablePlan plan) {
    JsonNode viewName = row.required("view");
    Optional<Integer> outputId =
        viewName.isNull()
            ? Optional.of(-plan.table().id())
            : plan.views().stream()
                .filter(view -> view.name().equals(viewName.asText()))
                .map(ViewDefinition::id)
                .findFirst();
    return outputId.map(id -> new Target(plan.table().id(), row.required("partition").asInt(), id));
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
