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

  private record Block(long stepMillis, ByteBuffer groups) {}

  private StepBlocks() {}

  /**
   * Returns the groups of one step in {@code chunk}, as arguments of {@link WindowMerger#add} for
   * the view {@code viewId}.
   */
  public static List<ByteBuffer> readStep(ByteBuffer chunk, long stepMillis, int viewId) {
    return readBlocks(chunk).stream()
        .filter(block -> block.stepMillis == stepMillis)
        .map(
            block ->
                new EncodedState(viewId, 0, 0, 0, 0, StepKeyIndex.removeStep(block.groups))
                    .encode())
        .toList();
  }

  /** Adds the steps of {@code chunk} from {@code minStepMillis} on to a table of the collector. */
  public static void addSteps(ByteBuffer chunk, long minStepMillis, WindowMerger table) {
    for (Block block : readBlocks(chunk)) {
      if (block.stepMillis >= minStepMillis) {
        table.add(table.encodeGroups(block.groups));
      }
    }
  }

  private static List<Block> readBlocks(ByteBuffer chunk) {
    WireReader reader = new WireReader(chunk);
    Format.STEP_BLOCKS.readVersion(reader);
    return reader.readList(input -> new Block(input.readVarLong(), input.readBuffer()));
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
    WireWriter writer = new WireWriter().writeByte(Format.STEP_BLOCKS.getVersion());
    writer.writeList(
        taken, (block, output) -> output.writeVarLong(block.stepMillis).writeBytes(block.groups));
    boolean isLast = !blocks.hasNext();
    StepSummary summary =
        new StepSummary(taken.getFirst().stepMillis, taken.getLast().stepMillis, EventTimes.NONE);
    return new ResultEncoder.Piece(
        writer.toBuffer(), taken.size(), isLast, 0, Optional.of(summary));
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
