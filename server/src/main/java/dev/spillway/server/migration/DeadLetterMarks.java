package dev.spillway.server.migration;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Command.OffsetRun;
import dev.spillway.server.migration.DeadLetterImport.Input;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Converts rows of {@code dead_letters} to the commands of a {@link DeadLetterImport}. */
final class DeadLetterMarks {
  private static final ObjectReader ROW_READER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .readerFor(Row.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Omits the payload, which the parser then skips at any length. */
  private record Row(
      String table,
      @Nullable String view,
      int partition,
      long offset,
      int recordCount,
      String arrivalTime) {}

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

  /**
   * Adds the rows of Kafka record batches. Returns the offset after them, or 0 if there are none.
   */
  long addRows(ByteBuffer batches) throws IOException {
    long endOffset = 0;
    for (var batch : MemoryRecords.readableRecords(batches.slice()).batches()) {
      endOffset = batch.nextOffset();
      for (var row : batch) {
        addRow(ROW_READER.readValue(Utils.toArray(row.value())));
      }
    }
    return endOffset;
  }

  /** Ignores a row unless its view aggregates its record again. */
  private void addRow(Row row) {
    long arrivalMillis = Instant.parse(row.arrivalTime).toEpochMilli();
    Optional.ofNullable(slicesByTableName.get(row.table))
        .map(slices -> slices.floorEntry(arrivalMillis))
        .map(Map.Entry::getValue)
        .filter(slice -> arrivalMillis < slice.endMillis())
        .flatMap(slice -> findTarget(row, slice.plan()))
        .ifPresent(target -> addRun(target, row.offset, row.recordCount));
  }

  private static Optional<Target> findTarget(Row row, TablePlan plan) {

    Optional<Integer> outputId =
        row.view == null
            ? Optional.of(-plan.table().id())
            : plan.views().stream()
                .filter(view -> view.name().equals(row.view))
                .map(ViewDefinition::id)
                .findFirst();
    return outputId.map(id -> new Target(plan.table().id(), row.partition, id));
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
