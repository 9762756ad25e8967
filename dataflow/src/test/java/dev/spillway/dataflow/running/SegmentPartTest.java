package dev.spillway.dataflow.running;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.StateSegment.Chunk;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader whose range covers two key groups of an earlier, larger cluster. */
class SegmentPartTest {
  private static final List<List<Chunk>> CHUNKS_BY_GROUP =
      List.of(
          List.of(new Chunk(1, 10), new Chunk(2, 10)),
          List.of(new Chunk(3, 10)),
          List.of(new Chunk(4, 10)));

  @Test
  void packedPanesOfSeveralGroupsComeInTimeOrderAndAreCountedOnce() {
    List<SegmentPart> parts = listParts(true);
    assertThat(parts).hasSize(1);
    assertThat(parts.getFirst().chunks()).extracting(Chunk::chunkId).containsExactly(1L, 2L, 4L);

    List<ByteBuffer> contents =
        List.of(
            PaneBlock.encodeAll(List.of(createBlock(0, 3, 1))),
            PaneBlock.encodeAll(List.of(createBlock(1000, 4, 2))),
            PaneBlock.encodeAll(List.of(createBlock(0, 3, 3), createBlock(1000, 4, 4))));

    assertThat(parts.getFirst().decodeBlocks(contents))
        .extracting(
            PaneBlock::startMillis, PaneBlock::recordCount, block -> block.rows().remaining())
        .containsExactly(
            tuple(0L, 3L, 1), tuple(0L, 0L, 3), tuple(1000L, 4L, 2), tuple(1000L, 0L, 4));
  }

  @Test
  void paneOfSeveralChunksIsCountedOnce() {
    assertThat(listParts(false))
        .flatMap(part -> part.decodeBlocks(List.of(ByteBuffer.allocate(10))))
        .extracting(PaneBlock::recordCount)
        .containsExactly(7L, 0L, 0L);
  }

  private static List<SegmentPart> listParts(boolean isPacked) {
    var segment = new StateSegment(0, 2000, isPacked, 7, 0, new KeyGroups(2, 3), CHUNKS_BY_GROUP);
    return SegmentPart.listParts(segment, KeyGroups.onePerPartition(2).getRange(0));
  }

  private static PaneBlock createBlock(long startMillis, long recordCount, int byteCount) {
    return new PaneBlock(
        startMillis, startMillis + 1000, recordCount, 0, ByteBuffer.allocate(byteCount));
  }
}
