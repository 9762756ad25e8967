package dev.spillway.engine.result;

import dev.spillway.engine.batch.RecordBatchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes sorted groups, which have one row each, on several threads. See journal/result-path.md.
 *
 * <p>A round divides the next groups into {@link #SLICE_COUNT} slices. Each is rendered and
 * compressed by the first thread that takes it, and the batches are then appended in order. The
 * calling thread takes slices too, so it never waits for a helper that is busy with other work. The
 * bytes do not depend on which thread takes a slice, and no slice stays in memory between two
 * chunks.
 *
 * <p>A slice may fill only its share of a chunk. If its rows are wider than that, the round ends
 * with the rows that fit, and the later rounds are shorter.
 */
final class ParallelRowSource implements RowSource {
  /** Encoding fewer rows takes about a millisecond, which waking the helpers would not shorten. */
  static final int MIN_ROUND_ROWS = 4_096;

  private static final int MAX_ROUND_ROWS = 32_768;
  private static final int SLICE_COUNT = 8;

  private final int[] groups;
  private final List<? extends Executor> helperThreads;
  private final Function<int[], RowSource> openSlice;
  private final Function<int[], RowSource> openRemainder;
  private int writtenCount;
  private int maxRoundRows = MAX_ROUND_ROWS;
  private @Nullable RowSource remainder;

  /** The groups from index {@code start} to {@code end}, and their compressed rows. */
  private record Slice(int start, int end, CompletableFuture<RecordBatchWriter> part) {}

  /**
   * @param openSlice returns the rows of some groups. Any thread may call it
   * @param openRemainder returns the rows of the groups after the last round, and any that follow
   */
  ParallelRowSource(
      int[] groups,
      List<? extends Executor> helperThreads,
      Function<int[], RowSource> openSlice,
      Function<int[], RowSource> openRemainder) {
    this.groups = groups;
    this.helperThreads = helperThreads;
    this.openSlice = openSlice;
    this.openRemainder = openRemainder;
  }

  /** The last round can add as many bytes again as make {@code writer} full. */
  @Override
  public boolean writeRows(RecordBatchWriter writer) {
    while (getRoundRows() >= MIN_ROUND_ROWS) {
      if (writer.isFull()) {
        return false;
      }
      writeRound(writer, getRoundRows());
    }
    if (remainder == null) {
      remainder = openRemainder.apply(Arrays.copyOfRange(groups, writtenCount, groups.length));
    }
    return remainder.writeRows(writer);
  }

  private int getRoundRows() {
    return Math.min(maxRoundRows, groups.length - writtenCount);
  }

  private void writeRound(RecordBatchWriter writer, int rowCount) {
    List<Slice> slices = new ArrayList<>();
    for (int index = 0; index < SLICE_COUNT; index++) {
      int start = writtenCount + rowCount * index / SLICE_COUNT;
      int end = writtenCount + rowCount * (index + 1) / SLICE_COUNT;
      slices.add(new Slice(start, end, new CompletableFuture<>()));
    }
    Queue<Slice> untaken = new ConcurrentLinkedQueue<>(slices);
    helperThreads.forEach(thread -> thread.execute(() -> encodeSlices(untaken, writer)));
    encodeSlices(untaken, writer);
    // No helper may read the table after this call, so discarded slices are awaited too.
    slices.forEach(slice -> slice.part.join());
    for (Slice slice : slices) {
      RecordBatchWriter part = slice.part.join();
      writer.appendPart(part);
      writtenCount += part.getRecordCount();
      if (writtenCount < slice.end) {
        maxRoundRows = SLICE_COUNT * part.getRecordCount() / 2;
        return;
      }
    }
  }

  private void encodeSlices(Queue<Slice> untaken, RecordBatchWriter writer) {
    Slice next;
    while ((next = untaken.poll()) != null) {
      Slice slice = next;
      var _ = slice.part.completeAsync(() -> encodeSlice(slice, writer), Runnable::run);
    }
  }

  private RecordBatchWriter encodeSlice(Slice slice, RecordBatchWriter writer) {
    RecordBatchWriter part = writer.createPart(SLICE_COUNT);
    openSlice.apply(Arrays.copyOfRange(groups, slice.start, slice.end)).writeRows(part);
    var _ = part.finish();
    return part;
  }
}
