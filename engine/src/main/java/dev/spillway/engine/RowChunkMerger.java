package dev.spillway.engine;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges one key group of consecutive segments of a keyed table, with one {@link RowChunk} of each
 * in memory. The latest segment that has a key decides its change. Not thread-safe.
 */
public final class RowChunkMerger {
  private static final Comparator<Input> KEY_ORDER =
      Comparator.comparing(Input::getKey).thenComparingInt(input -> -input.index);

  private final int tableId;
  private final boolean keepsDeletions;
  private final int targetBytes;
  private final PriorityQueue<Input> loadedInputs = new PriorityQueue<>(KEY_ORDER);
  private final Deque<Input> missingInputs = new ArrayDeque<>();
  private RowChunk.Builder output = new RowChunk.Builder();
  private RowChunk.@Nullable Key lastKey;

  /**
   * One chunk of the merged segment.
   *
   * @param content is empty only if the whole segment is
   */
  public record Output(ByteBuffer content, int changeCount, boolean isLast) {}

  private static final class Input {
    final int index;
    int unreadChunkCount;
    @Nullable RowChunk chunk;
    RowChunk.@Nullable Key key;
    int position;

    Input(int index, int chunkCount) {
      this.index = index;
      unreadChunkCount = chunkCount;
    }

    RowChunk.Key getKey() {
      return Objects.requireNonNull(key);
    }
  }

  /** {@code chunkCounts} has the number of chunks of each segment, in time order. */
  public RowChunkMerger(
      int tableId, List<Integer> chunkCounts, boolean keepsDeletions, int targetBytes) {
    this.tableId = tableId;
    this.keepsDeletions = keepsDeletions;
    this.targetBytes = Math.min(targetBytes, RowChunk.MAX_TARGET_BYTES);
    for (int index = 0; index < chunkCounts.size(); index++) {
      if (chunkCounts.get(index) > 0) {
        missingInputs.add(new Input(index, chunkCounts.get(index)));
      }
    }
  }

  /** Returns the index of the segment whose next chunk {@link #addChunk} expects. */
  public OptionalInt findMissingSegment() {
    return missingInputs.stream().mapToInt(input -> input.index).findFirst();
  }

  public void addChunk(ByteBuffer content) {
    Input input = missingInputs.removeFirst();
    input.unreadChunkCount--;
    input.chunk = new RowChunk(content);
    moveTo(input, 0);
  }

  /** Returns the next chunk, or nothing if a segment is missing. The last one ends the merge. */
  public Optional<Output> tryMergeChunk() {
    while (missingInputs.isEmpty()) {
      Input input = loadedInputs.peek();
      if (input == null) {
        return Optional.of(takeOutput(true));
      }
      RowChunk chunk = Objects.requireNonNull(input.chunk);
      boolean isReplaced = lastKey != null && !lastKey.isBefore(input.getKey());
      if (!isReplaced && (keepsDeletions || !chunk.isDeletion(input.position))) {
        // A chunk ends only when a further change is known, so the last one is never empty.
        if (output.getChangeCount() > 0
            && output.getByteCount() + chunk.getRowBytes(input.position) > targetBytes) {
          return Optional.of(takeOutput(false));
        }
        output.addChange(chunk, input.position);
      }
      lastKey = input.key;
      moveTo(loadedInputs.remove(), input.position + 1);
    }
    return Optional.empty();
  }

  private void moveTo(Input input, int position) {
    RowChunk chunk = Objects.requireNonNull(input.chunk);
    if (position < chunk.getChangeCount()) {
      input.position = position;
      input.key = chunk.getKey(position);
      loadedInputs.add(input);
      return;
    }
    input.chunk = null;
    if (input.unreadChunkCount > 0) {
      missingInputs.add(input);
    }
  }

  private Output takeOutput(boolean isLast) {
    RowChunk.Builder full = output;
    output = new RowChunk.Builder();
    return new Output(
        full.getChangeCount() == 0 ? ByteBuffer.allocate(0) : full.encode(tableId),
        full.getChangeCount(),
        isLast);
  }
}
