package dev.spillway.simulator.checker;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that until every view has published a batch's window, no node regards its chunk as
 * garbage, and the last synced copy of the batch is neither deleted nor overwritten.
 */
final class RetainedInput implements Checker {
  private final Map<Integer, Long> publishedEndByView = new HashMap<>();
  private final Schema schema;
  private final Set<Map.Entry<Long, Arrival>> neededChunks = new HashSet<>();
  private final Map<Integer, Arrival> arrivalByBatch = new HashMap<>();

  /** The ids of the synced batches in each file, by position. */
  private final Map<FileId, TreeMap<Integer, Integer>> batchesByFile = new HashMap<>();

  /** Input that arrived before its table's time is not needed any more. */
  private final Map<Integer, Long> completeUntilByTable = new HashMap<>();

  private List<Map.Entry<Long, Arrival>> garbageChunks = List.of();

  private record FileId(int nodeId, String path) {}

  private record Arrival(int tableId, long millis) {}

  RetainedInput(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      arrivalByBatch.put(batch.id(), new Arrival(batch.getTableId(), answer.arrivalMillis()));
    }
  }

  @Override
  public void onInputCommitted(int tableId, InputChunk chunk) {
    Arrival arrival = new Arrival(tableId, chunk.arrivalMillis());
    if (isNeeded(arrival)) {
      neededChunks.add(Map.entry(chunk.chunkId(), arrival));
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    publishedEndByView.merge(windows.outputId(), windows.getEndMillis(), Math::max);
    int tableId = schema.getTableId(windows);
    long completeUntilMillis =
        schema.getCatalog().views().stream()
            .filter(view -> view.tableId() == tableId)
            .mapToLong(view -> publishedEndByView.getOrDefault(view.id(), 0L))
            .min()
            .orElseThrow();
    completeUntilByTable.put(tableId, completeUntilMillis);
    neededChunks.removeIf(chunk -> !isNeeded(chunk.getValue()));
  }

  private boolean isNeeded(@Nullable Arrival arrival) {
    return arrival != null
        && arrival.millis() >= completeUntilByTable.getOrDefault(arrival.tableId(), 0L);
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    // An entry's publications are reported after the entry, so its garbage is judged at the next.
    for (Map.Entry<Long, Arrival> chunk : garbageChunks) {
      if (neededChunks.contains(chunk)) {
        throw new InvariantViolation(
            RetainedInput.class,
            "chunk %x may be deleted, but its windows are not published",
            chunk.getKey());
      }
    }
    // Garbage stays garbage, so a sample of the entries finds any violation that lasts.
    garbageChunks =
        state.getEntryCount() % 8 == 0
            ? neededChunks.stream().filter(chunk -> state.isGarbage(chunk.getKey())).toList()
            : List.of();
  }

  @Override
  public void onSynced(int nodeId, String path, ByteBuffer bytes) {
    FileId file = new FileId(nodeId, path);
    TreeMap<Integer, Integer> batches = batchesByFile.computeIfAbsent(file, _ -> new TreeMap<>());
    remove(file, batches.subMap(bytes.position(), bytes.limit()));
    batches.putAll(Batch.findIds(bytes));
  }

  @Override
  public void onDeleted(int nodeId, String path) {
    FileId file = new FileId(nodeId, path);
    remove(file, batchesByFile.getOrDefault(file, new TreeMap<>()));
  }

  private void remove(FileId file, Map<Integer, Integer> batches) {
    List<Integer> removedIds = List.copyOf(batches.values());
    batches.clear();
    for (int id : removedIds) {
      if (isNeeded(arrivalByBatch.get(id))
          && batchesByFile.values().stream().noneMatch(other -> other.containsValue(id))) {
        throw new InvariantViolation(
            RetainedInput.class,
            "the last copy of unpublished batch %d was removed from %s",
            id,
            file);
      }
    }
  }
}
