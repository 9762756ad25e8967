package dev.spillway.log.state;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.TableLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the stored input of the tables that have {@link WaitingViews}, as one node sees it. That
 * includes the changes of the keyed tables that they join, which cannot be compacted meanwhile.
 */
public final class WaitingInput {
  private static final long UPDATE_INTERVAL_MILLIS = 1_000;

  /** The index of all waiting input may take the heap divided by this. */
  private static final int HEAP_DIVISOR = 8;

  // These cover the node's state, its Raft replica's, and a snapshot.
  private static final int SLICE_HEAP_BYTES = 3_000;
  private static final int CHUNK_HEAP_BYTES = 1_000;
  private static final int BATCH_LIST_COPY_COUNT = 6;

  private record Size(long diskBytes, long heapBytes) {
    Size add(Size other) {
      return new Size(diskBytes + other.diskBytes, heapBytes + other.heapBytes);
    }
  }

  private final long maxIndexBytes;
  private final Map<Integer, Size> sizesByTableId = new HashMap<>();
  private Map<Slice, Size> sizesBySlice = new HashMap<>();
  private long updateMillis;
  private int nodeCount = 1;

  public WaitingInput(long heapBytes) {
    maxIndexBytes = heapBytes / HEAP_DIVISOR;
  }

  /** Measures the input again, at most once a second. */
  public void update(SequencerState state) {
    WaitingViews waitingViews = state.getWaitingViews();
    if (state.getTimeMillis() - updateMillis < UPDATE_INTERVAL_MILLIS) {
      return;
    }
    updateMillis = state.getTimeMillis();
    nodeCount = Math.max(1, state.getMembership().getPermanentCount());
    Map<Slice, Size> knownSizes = sizesBySlice;
    sizesBySlice = new HashMap<>();
    sizesByTableId.clear();
    if (waitingViews.isEmpty()) {
      return;
    }
    for (Slice slice : state.getWindows().getSlices()) {
      if (slice.isClosed() && waitingViews.isAnyInPlan(slice)) {
        Size size = knownSizes.computeIfAbsent(slice, _ -> measureSlice(state, slice));
        sizesBySlice.put(slice, size);
        sizesByTableId.merge(slice.tableId(), size, Size::add);
      }
    }
    for (TableDefinition table : state.getCatalog().tables()) {
      if (table.isKeyed()
          && state.getWindows().listJoiningViewIds(table.id()).stream()
              .map(OutputId.Rows::new)
              .anyMatch(waitingViews::contains)) {
        state.getWindows().findTableLog(table.id()).map(TableLog::listNewSegments).stream()
            .flatMap(List::stream)
            .forEach(
                segment -> sizesByTableId.merge(table.id(), measureSegment(segment), Size::add));
      }
    }
  }

  private static Size measureSegment(StateSegment segment) {
    return new Size(
        segment.getByteCount(), CHUNK_HEAP_BYTES * (1 + segment.streamChunkIds().count()));
  }

  /**
   * Returns why {@code table} must get no more input. The tables with waiting views share each
   * bound equally, and stop when half of the disk space is left for the others.
   *
   * @param diskQuotaBytes what each node can still add to the disks
   */
  public Optional<Refusal> findRefusal(TableDefinition table, long diskQuotaBytes) {
    Size size = sizesByTableId.get(table.id());
    if (size == null) {
      return Optional.empty();
    }
    if (size.diskBytes / nodeCount > diskQuotaBytes / sizesByTableId.size()) {
      return refuse(table, Refusal.Cause.DISK, size.diskBytes, "the disks");
    }
    if (size.heapBytes > maxIndexBytes / sizesByTableId.size()) {
      return refuse(table, Refusal.Cause.MEMORY, size.heapBytes, "the heap for its index");
    }
    return Optional.empty();
  }

  private static Optional<Refusal> refuse(
      TableDefinition table, Refusal.Cause cause, long byteCount, String resource) {
    String reason =
        "table %s: the input of its waiting views takes %d MiB, its whole share of %s; see spillway status"
            .formatted(table.name(), byteCount >> 20, resource);
    return Optional.of(Refusal.forOneNode(table.id(), cause, reason));
  }

  private static Size measureSlice(SequencerState state, Slice slice) {
    long diskBytes = 0;
    long heapBytes = SLICE_HEAP_BYTES;
    for (SliceInput unit : slice.getUnits()) {
      for (InputChunk chunk : unit.getChunks()) {
        diskBytes += state.getChunks().getLength(chunk.chunkId());
        heapBytes +=
            CHUNK_HEAP_BYTES + (long) BATCH_LIST_COPY_COUNT * chunk.encodedBatches().remaining();
      }
    }
    return new Size(diskBytes, heapBytes);
  }
}
