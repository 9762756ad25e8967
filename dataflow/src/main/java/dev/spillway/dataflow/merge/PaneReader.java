package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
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
  private final MergeTable table;
  private final Deque<ChunkDescriptor> unreadChunks = new ArrayDeque<>();
  private int paneCount;
  private int readCount;
  private boolean isCancelled;

  /** Runs on the main loop. */
  interface Listener {
    void onPaneCounts(long recordCount, long deadLetterCount);

    void onPaneChunk(ByteBuffer chunk);
  }

  PaneReader(
      NodeContext context,
      PendingInterval window,
      int keyGroup,
      MergeTable table,
      Listener listener) {
    this.table = table;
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
      chunks.forEach(entry -> entry.chunk().ifPresent(unreadChunks::add));
    }
    while (!unreadChunks.isEmpty() && readCount < MAX_CONCURRENT_READS && table.canStartRead()) {
      readCount++;
      ChunkDescriptor chunk = unreadChunks.removeFirst();
      table.startRead(chunk.length(), onAdded -> readChunk(chunk.chunkId(), onAdded));
    }
  }

  private void readChunk(long chunkId, Runnable onAdded) {
    // A read fails only if the chunk is deleted, because the window has been published.
    var _ =
        context
            .log()
            .readChunk(chunkId)
            .thenAccept(chunk -> context.mainLoop().execute(() -> finishRead(chunk, onAdded)));
  }

  /** Returns whether a chunk waits for space in the compute queue. */
  @Override
  public boolean isBlocked() {
    return !unreadChunks.isEmpty();
  }

  /** Returns whether all panes that the window has so far have been passed on. */
  @Override
  public boolean isFinished() {
    return paneCount == window.getPanes().size() && unreadChunks.isEmpty() && readCount == 0;
  }

  @Override
  public void release() {
    isCancelled = true;
  }

  private void finishRead(ByteBuffer chunk, Runnable onAdded) {
    if (!isCancelled && !context.computeQueue().isClosed()) {
      readCount--;
      startReads();
      listener.onPaneChunk(chunk);
      onAdded.run();
    }
  }
}
