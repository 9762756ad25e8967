package dev.spillway.simulator.checker;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that until every view has published a batch's window, no node regards its chunk as
 * garbage, and the last synced copy of the batch is neither deleted nor overwritten.
 */
final class RetainedInput implements Checker {
  private final Map<Integer, Long> publishedEndByView = new HashMap<>();
  private final Map<Long, Long> arrivalByNeededChunk = new HashMap<>();
  private final Map<Integer, Long> arrivalByBatch = new HashMap<>();

  /** The ids of the synced batches in each file, by position. */
  private final Map<FileId, TreeMap<Integer, Integer>> batchesByFile = new HashMap<>();

  /** Input that arrived before this time is not needed any more. */
  private long completeUntilMillis;

  private List<Long> garbageChunkIds = List.of();

  private record FileId(int nodeId, String path) {}

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      arrivalByBatch.put(batch.id(), answer.arrivalMillis());
    }
  }

  @Override
  public void onInputCommitted(InputChunk chunk) {
    if (chunk.arrivalMillis() >= completeUntilMillis) {
      arrivalByNeededChunk.put(chunk.chunkId(), chunk.arrivalMillis());
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    publishedEndByView.merge(windows.outputId(), windows.getEndMillis(), Math::max);
    completeUntilMillis =
        Schema.CATALOG.views().stream()
            .mapToLong(view -> publishedEndByView.getOrDefault(view.id(), 0L))
            .min()
            .orElseThrow();
    arrivalByNeededChunk.values().removeIf(arrivalMillis -> arrivalMillis < completeUntilMillis);
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    // An entry's publications are reported after the entry, so its garbage is judged at the next.
    for (long chunkId : garbageChunkIds) {
      if (arrivalByNeededChunk.containsKey(chunkId)) {
        throw new InvariantViolation(
            RetainedInput.class,
            "chunk %x may be deleted, but its windows are not published",
            chunkId);
      }
    }
    // Garbage stays garbage, so a sample of the entries finds any violation that lasts.
    garbageChunkIds =
        state.getEntryCount() % 8 == 0
            ? arrivalByNeededChunk.keySet().stream().filter(state::isGarbage).toList()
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
      if (arrivalByBatch.getOrDefault(id, -1L) >= completeUntilMillis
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
