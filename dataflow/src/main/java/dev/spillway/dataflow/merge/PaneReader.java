package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Pane;
import dev.spillway.log.state.PendingInterval;
import dev.spillway.log.state.ResultHeader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads one key group of a window's panes from the log, as they commit, and passes it on once. */
final class PaneReader implements MergeInput {
  private static final int MAX_CONCURRENT_READS = 4;

  private final NodeContext context;
  private final PendingInterval window;
  private final int keyGroup;
  private final Listener listener;
  private final Deque<Long> unreadChunkIds = new ArrayDeque<>();
  private int paneCount;
  private int readCount;
  private boolean isCancelled;

  /** Runs on the main loop. */
  interface Listener {
    void onPaneCounts(long recordCount, long deadLetterCount);

    void onPaneChunk(ByteBuffer chunk);
  }

  PaneReader(NodeContext context, PendingInterval window, int keyGroup, Listener listener) {
    this.context = context;
    this.window = window;
    this.keyGroup = keyGroup;
    this.listener = listener;
  }

  @Override
  public void poll(SourceListener unused) {
    startReads();
  }

  /** Starts the reads that are possible now. */
  private void startReads() {
    List<Pane> panes = window.getPanes();
    while (paneCount < panes.size() && panes.get(paneCount).isComplete()) {
      List<Command.CommitResult> chunks = panes.get(paneCount++).getResult(keyGroup);
      ResultHeader header = chunks.getLast().header();
      listener.onPaneCounts(header.recordCount(), header.deadLetterCount());
      chunks.forEach(
          entry -> entry.chunk().ifPresent(chunk -> unreadChunkIds.add(chunk.chunkId())));
    }
    while (!unreadChunkIds.isEmpty()
        && readCount < MAX_CONCURRENT_READS
        && context.computeQueue().canStartTasks()) {
      readCount++;
      // A read fails only if the chunk is deleted, because the window has been published.
      var _ =
          context
              .log()
              .readChunk(unreadChunkIds.removeFirst())
              .thenAccept(chunk -> context.mainLoop().execute(() -> finishRead(chunk)));
    }
  }

  /** Returns whether a chunk waits for space in the compute queue. */
  @Override
  public boolean isBlocked() {
    return !unreadChunkIds.isEmpty();
  }

  /** Returns whether all panes that the window has so far have been passed on. */
  @Override
  public boolean isFinished() {
    return paneCount == window.getPanes().size() && unreadChunkIds.isEmpty() && readCount == 0;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void finishRead(ByteBuffer chunk) {
    if (!isCancelled && !context.computeQueue().isClosed()) {
      readCount--;
      startReads();
      listener.onPaneChunk(chunk);
    }
  }
}
