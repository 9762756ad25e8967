package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that until every view has published a batch's window or committed all groups of its pane,
 * no node regards its chunk as garbage, and the last synced copy of the batch is neither deleted
 * nor overwritten. A committed pane is no garbage until its window is published.
 */
final class RetainedInput implements Checker {
  private final Map<Integer, Long> publishedEndByView = new HashMap<>();

  /** The views and inner views that read a table by arrival time throughout a run. */
  private final List<ViewDefinition> scans;

  private final Set<Map.Entry<Long, Arrival>> neededChunks = new HashSet<>();
  private final Map<Integer, Arrival> arrivalByBatch = new HashMap<>();

  /** The ids of the synced batches in each file, by position. */
  private final Map<FileId, TreeMap<Integer, Integer>> batchesByFile = new HashMap<>();

  private final Set<Pane> committedPanes = new HashSet<>();

  /** By view id, the end of each committed pane of running state by its start. */
  private final Map<Integer, TreeMap<Long, Long>> segmentsByView = new HashMap<>();

  private List<Map.Entry<Long, Arrival>> garbageChunks = List.of();

  private final List<Integer> innerViewIds;

  private record FileId(int nodeId, String path) {}

  private record Pane(int viewId, long second) {}

  private record Arrival(int tableId, long millis) {}

  RetainedInput(Schema schema) {
    Catalog changed = schema.getCatalogVersions().get(1);
    scans =
        schema.listArrivalViews().stream()
            .flatMap(view -> view.listScans().stream())
            .filter(scan -> changed.findScan(scan.id()).isPresent())
            .toList();
    innerViewIds =
        scans.stream()
            .map(ViewDefinition::id)
            .filter(id -> changed.findView(id).isEmpty())
            .toList();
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
    neededChunks.removeIf(chunk -> !isNeeded(chunk.getValue()));
  }

  private boolean isNeeded(@Nullable Arrival arrival) {
    return arrival != null
        && scans.stream()
            .anyMatch(
                view ->
                    view.tableId() == arrival.tableId()
                        && arrival.millis() >= publishedEndByView.getOrDefault(view.id(), 0L)
                        && !committedPanes.contains(new Pane(view.id(), arrival.millis() / 1000))
                        && !isInSegment(view.id(), arrival.millis()));
  }

  private boolean isInSegment(int viewId, long timeMillis) {
    Map.Entry<Long, Long> segment = getSegments(viewId).floorEntry(timeMillis);
    return segment != null && timeMillis < segment.getValue();
  }

  private NavigableMap<Long, Long> getSegments(int viewId) {
    return segmentsByView.computeIfAbsent(viewId, _ -> new TreeMap<>());
  }

  /** An inner view publishes nothing. The rows of its reader show whether it had all its input. */
  private void recordInnerWindows(SequencerState state) {
    for (int viewId : innerViewIds) {
      long endMillis = state.getWindows().findNextWindowStart(new OutputId.Rows(viewId)).orElse(0L);
      if (endMillis > publishedEndByView.getOrDefault(viewId, 0L)) {
        publishedEndByView.put(viewId, endMillis);
        neededChunks.removeIf(chunk -> !isNeeded(chunk.getValue()));
      }
    }
  }

  private void recordPanes(SequencerState state) {
    for (StateLog log : state.getWindows().getStateLogs()) {
      for (StateSegment pane : log.getSegmentsAfter(0)) {
        if (getSegments(log.getViewId()).putIfAbsent(pane.startMillis(), pane.endMillis())
            == null) {
          neededChunks.removeIf(chunk -> !isNeeded(chunk.getValue()));
        }
      }
    }
    for (PendingWindow window : state.getWindows().getPendingWindows()) {
      for (PendingInterval pane : window.getPanes()) {
        if (!(window instanceof StepWindow)
            && IntStream.range(0, pane.getRowGroupCount()).allMatch(pane::hasResult)
            && committedPanes.add(
                new Pane(pane.outputId().definitionId(), pane.startMillis() / 1000))) {
          neededChunks.removeIf(chunk -> !isNeeded(chunk.getValue()));
        }
      }
    }
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    recordPanes(state);
    recordInnerWindows(state);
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
  public void onNewState(SequencerState state) {
    for (PendingWindow window : state.getWindows().getPendingWindows()) {
      for (PendingInterval pane : window.getPanes()) {
        if (pane.isComplete()
            && IntStream.range(0, pane.getRowGroupCount())
                .mapToObj(pane::getResult)
                .flatMap(List::stream)
                .flatMap(result -> result.chunk().stream())
                .anyMatch(chunk -> state.isGarbage(chunk.chunkId()))) {
          throw new InvariantViolation(
              RetainedInput.class,
              "pane %d of %s may be deleted, but its window is not published",
              pane.startMillis(),
              window.getName());
        }
      }
    }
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
