package dev.spillway.engine;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.GroupBlocks;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.aggregate.StepKeyIndex;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a {@link dev.spillway.engine.plan.Collector}. Each is a list of blocks in time
 * order, and each block has groups of one step.
 */
public final class StepBlocks {

  /** The read of a step scans the blocks before it. */
  private static final int MAX_EXCERPT_BLOCK_COUNT = 1024;

  private record Block(long stepMillis, ByteBuffer groups) {}

  /**
   * A part of a chunk.
   *
   * @param chunk has all blocks of the steps that start from {@code startMillis} and before {@code
   *     endMillis}
   */
  public record Excerpt(long startMillis, long endMillis, ByteBuffer chunk) {
    public boolean containsStep(long stepMillis) {
      return startMillis <= stepMillis && stepMillis < endMillis;
    }
  }

  /** Walks the blocks of a chunk without an object for each. */
  private static final class BlockCursor {
    private final ByteBuffer chunk;
    private final WireReader reader;
    private int remainingCount;
    long stepMillis;
    int length;

    BlockCursor(ByteBuffer chunk) {
      this.chunk = chunk;
      reader = new WireReader(chunk);
      Format.STEP_BLOCKS.readVersion(reader);
      remainingCount = reader.readCount();
    }

    boolean advance() {
      if (remainingCount == 0) {
        return false;
      }
      remainingCount--;
      stepMillis = reader.readVarLong();
      length = reader.readBuffer().remaining();
      return true;
    }

    ByteBuffer getGroups() {
      return chunk.slice(chunk.limit() - reader.remaining() - length, length);
    }
  }

  private StepBlocks() {}

  /**
   * Returns the groups of one step in {@code chunk}, as arguments of {@link WindowMerger#add} for
   * the view {@code viewId}.
   */
  public static List<ByteBuffer> readStep(ByteBuffer chunk, long stepMillis, int viewId) {
    List<ByteBuffer> groups = new ArrayList<>();
    for (BlockCursor cursor = new BlockCursor(chunk);
        cursor.advance() && cursor.stepMillis <= stepMillis; ) {
      if (cursor.stepMillis == stepMillis) {
        groups.add(
            new EncodedState(viewId, 0, 0, 0, 0, StepKeyIndex.removeStep(cursor.getGroups()))
                .encode());
      }
    }
    return groups;
  }

  /**
   * Returns a copy of the whole steps of {@code chunk} from {@code minStepMillis} on, as far as
   * their groups stay within {@code maxBytes} and a limit of blocks.
   */
  public static Excerpt createExcerpt(ByteBuffer chunk, long minStepMillis, int maxBytes) {
    List<Block> taken = new ArrayList<>();
    long endMillis = Long.MAX_VALUE;
    long byteCount = 0;
    for (BlockCursor cursor = new BlockCursor(chunk);
        endMillis == Long.MAX_VALUE && cursor.advance(); ) {
      if (cursor.stepMillis >= minStepMillis) {
        taken.add(new Block(cursor.stepMillis, cursor.getGroups()));
        byteCount += cursor.length;
        endMillis =
            byteCount > maxBytes || taken.size() > MAX_EXCERPT_BLOCK_COUNT
                ? cursor.stepMillis
                : endMillis;
      }
    }
    while (!taken.isEmpty() && taken.getLast().stepMillis >= endMillis) {
      taken.removeLast();
    }
    return new Excerpt(minStepMillis, endMillis, writeBlocks(taken));
  }

  /** Adds the steps of {@code chunk} from {@code minStepMillis} on to a table of the collector. */
  public static void addSteps(ByteBuffer chunk, long minStepMillis, WindowMerger table) {
    for (BlockCursor cursor = new BlockCursor(chunk); cursor.advance(); ) {
      if (cursor.stepMillis >= minStepMillis) {
        table.add(table.encodeGroups(cursor.getGroups()));
      }
    }
  }

  private static ByteBuffer writeBlocks(List<Block> blocks) {
    return new WireWriter()
        .writeByte(Format.STEP_BLOCKS.getVersion())
        .writeList(
            blocks,
            (block, output) -> output.writeVarLong(block.stepMillis).writeBytes(block.groups))
        .toBuffer();
  }

  /** Encodes {@code ranges}, whose steps must not descend from one to the next. */
  static ResultEncoder.Content encodeRanges(Iterator<SortedRuns.Range> ranges) {
    return new ResultEncoder.Content() {
      private @Nullable Iterator<Block> blocks;

      @Override
      public ResultEncoder.Piece encodeNext(int targetBytes) {
        if (blocks == null) {
          blocks = Iterators.flatten(ranges, range -> encodeBlocks(range, targetBytes));
        }
        return encodeChunk(blocks, targetBytes);
      }
    };
  }

  private static Iterator<Block> encodeBlocks(SortedRuns.Range range, int blockBytes) {
    GroupTable table = range.table();
    return Iterators.flatten(
        table.splitBySteps(range.groups()).iterator(),
        groups ->
            Iterators.transform(
                new GroupBlocks(table, blockBytes).encodeBlocks(groups),
                bytes -> new Block(table.getStepStart(groups[0]), bytes)));
  }

  private static ResultEncoder.Piece encodeChunk(Iterator<Block> blocks, int targetBytes) {
    List<Block> taken = new ArrayList<>();
    for (long byteCount = 0; byteCount < targetBytes && blocks.hasNext(); ) {
      taken.add(blocks.next());
      byteCount += taken.getLast().groups.remaining();
    }
    if (taken.isEmpty()) {
      return new ResultEncoder.Piece(
          ByteBuffer.allocate(0), 0, true, 0, Optional.of(StepSummary.EMPTY));
    }
    boolean isLast = !blocks.hasNext();
    StepSummary summary =
        new StepSummary(taken.getFirst().stepMillis, taken.getLast().stepMillis, EventTimes.NONE);
    return new ResultEncoder.Piece(
        writeBlocks(taken), taken.size(), isLast, 0, Optional.of(summary));
  }

  /**
   * Returns those of {@code rows} that are in one of {@code keyGroups}. They are an argument of
   * {@link WindowMerger#add} for {@code view}, without counts.
   */
  public static ByteBuffer selectKeyGroup(
      ViewDefinition view, ByteBuffer rows, KeyGroups keyGroups, int keyGroup) {
    WindowMerger merger = new WindowMerger(view.id(), Optional.of(view));
    merger.add(rows);
    GroupTable table = merger.getGroups();
    return merger.encodeGroups(table.encodeGroups(table.listGroupsByKeyGroup(keyGroups)[keyGroup]));
  }
}
