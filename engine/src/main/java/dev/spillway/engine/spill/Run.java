package dev.spillway.engine.spill;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stored blocks whose elements are in ascending order. Immutable. */
public final class Run {
  /** A merge holds one block of each run, and at most this many blocks of the target size. */
  public static final int MAX_OPEN_BLOCK_COUNT = 128;

  private final List<Supplier<ByteBuffer>> blocks = new ArrayList<>();

  /** The size of the largest block, and at least the target size. */
  private final int openBytes;

  /** Stores {@code content}, which must have at least one block. */
  public Run(Iterator<ByteBuffer> content, BlockStore store) {
    int maxBytes = store.blockBytes();
    while (content.hasNext()) {
      ByteBuffer block = content.next();
      maxBytes = Math.max(maxBytes, block.remaining());
      blocks.add(store.writer().apply(block));
    }
    openBytes = maxBytes;
  }

  public Iterator<ByteBuffer> readBlocks() {
    return Iterators.transform(blocks.iterator(), Supplier::get);
  }

  /** Returns {@code runs} with this run as the last. */
  public List<Run> appendTo(List<Run> runs) {
    return Stream.concat(runs.stream(), Stream.of(this)).toList();
  }

  /**
   * Merges adjacent runs until one block of each fits {@link #MAX_OPEN_BLOCK_COUNT}, or two runs
   * remain. Each pass rewrites the state once, and at least halves the number of runs.
   *
   * @param merge returns the blocks of one run with the elements of several
   */
  public static List<Run> limitFanIn(
      List<Run> runs, BlockStore store, Function<List<Run>, Iterator<ByteBuffer>> merge) {
    long maxOpenBytes = (long) MAX_OPEN_BLOCK_COUNT * store.blockBytes();
    List<Run> current = runs;
    while (findMergeEnd(current, 0, maxOpenBytes) < current.size()) {
      List<Run> merged = new ArrayList<>();
      for (int start = 0; start < current.size(); ) {
        int end = findMergeEnd(current, start, maxOpenBytes);
        List<Run> inputs = current.subList(start, end);
        merged.add(inputs.size() == 1 ? inputs.getFirst() : new Run(merge.apply(inputs), store));
        start = end;
      }
      current = merged;
    }
    return current;
  }

  /** Returns the exclusive end of the runs from {@code start} that one merge can read. */
  private static int findMergeEnd(List<Run> runs, int start, long maxOpenBytes) {
    long byteCount = 0;
    for (int index = start; index < runs.size(); index++) {
      byteCount += runs.get(index).openBytes;
      if (byteCount > maxOpenBytes && index - start >= 2) {
        return index;
      }
    }
    return runs.size();
  }
}
