package dev.spillway.dataflow.running;

import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.log.state.window.StateSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The chunks of a segment that must be in memory together.
 *
 * @param countedChunkCount how many of the first {@code chunks} of a packed segment belong to its
 *     first key group. The others repeat the counts of those
 */
record SegmentPart(
    StateSegment segment,
    List<StateSegment.Chunk> chunks,
    int countedChunkCount,
    boolean isFirst,
    boolean isLast) {

  /**
   * Returns at least one part, with the key groups that overlap {@code range}. A packed segment is
   * a single one, because the panes of several key groups must be put into time order.
   */
  static List<SegmentPart> listParts(StateSegment segment, VirtualGroupRange range) {
    List<List<StateSegment.Chunk>> groups =
        IntStream.range(0, segment.keyGroups().count())
            .filter(group -> segment.keyGroups().getRange(group).overlaps(range))
            .mapToObj(segment.chunksByGroup()::get)
            .toList();
    List<StateSegment.Chunk> chunks = groups.stream().flatMap(List::stream).toList();
    if (segment.isPacked() || chunks.isEmpty()) {
      return List.of(new SegmentPart(segment, chunks, groups.getFirst().size(), true, true));
    }
    return IntStream.range(0, chunks.size())
        .mapToObj(
            index ->
                new SegmentPart(
                    segment, List.of(chunks.get(index)), 0, index == 0, index == chunks.size() - 1))
        .toList();
  }

  long getByteCount() {
    return chunks.stream().mapToLong(StateSegment.Chunk::length).sum();
  }

  /** Returns the blocks in time order. {@code contents} are those of {@link #chunks}. */
  List<PaneBlock> decodeBlocks(List<ByteBuffer> contents) {
    if (!segment.isPacked()) {
      PaneBlock block =
          new PaneBlock(
              segment.startMillis(),
              segment.endMillis(),
              segment.recordCount(),
              segment.deadLetterCount(),
              contents.isEmpty() ? ByteBuffer.allocate(0) : contents.getFirst());
      return List.of(isFirst ? block : block.withoutCounts());
    }
    List<PaneBlock> blocks = new ArrayList<>();
    for (int index = 0; index < contents.size(); index++) {
      for (PaneBlock block : PaneBlock.decodeAll(contents.get(index))) {
        blocks.add(index < countedChunkCount ? block : block.withoutCounts());
      }
    }
    blocks.sort(Comparator.comparingLong(PaneBlock::startMillis));
    return blocks;
  }
}
