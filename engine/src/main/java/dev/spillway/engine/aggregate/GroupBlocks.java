package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes groups as arguments of {@link GroupTable#merge} that have about {@code blockBytes} each.
 *
 * <p>A set of values can be larger than that. Its group is then encoded without it, and each slice
 * of the set follows in a block of its own, with the same key and no input in the other aggregates.
 * Merging all blocks, in any order, gives the groups again.
 */
public record GroupBlocks(GroupTable table, int blockBytes) {
  /** The values of one group in the aggregate at {@code aggregateIndex}. */
  record LargeSet(int group, int aggregateIndex, ValueSetAccumulator accumulator) {}

  /** The table must not change until the last block has been read. */
  public Iterator<ByteBuffer> encodeBlocks(int[] groups) {
    return Iterators.flatten(
        Stream.of(encodeWithoutLargeSets(groups), encodeLargeSets(groups)).iterator(),
        blocks -> blocks);
  }

  /** Returns the first part of {@link #encodeBlocks}, which has each group once, in order. */
  Iterator<ByteBuffer> encodeWithoutLargeSets(int[] groups) {
    return Iterators.transform(
        table.sliceGroups(groups, blockBytes).iterator(),
        slice -> table.encodeWithoutLargeSets(slice, blockBytes));
  }

  /** Returns the second part of {@link #encodeBlocks}. */
  public Iterator<ByteBuffer> encodeLargeSets(int[] groups) {
    return Iterators.flatten(
        listLargeSets(groups).iterator(),
        set ->
            Iterators.transform(
                set.accumulator.encodeSlices(set.group, blockBytes),
                slice -> encodeSlice(set, slice)));
  }

  List<LargeSet> listLargeSets(int[] groups) {
    List<LargeSet> sets = new ArrayList<>();
    for (int index = 0; index < table.getAggregates().size(); index++) {
      if (table.getAccumulator(index) instanceof ValueSetAccumulator accumulator) {
        for (int group : groups) {
          if (accumulator.isLarge(group, blockBytes)) {
            sets.add(new LargeSet(group, index, accumulator));
          }
        }
      }
    }
    return sets;
  }

  private ByteBuffer encodeSlice(LargeSet set, ByteBuffer slice) {
    WireWriter writer = new WireWriter().writeVarInt(1).writeRaw(table.encodeKey(set.group));
    for (int index = 0; index < table.getAggregates().size(); index++) {
      if (index == set.aggregateIndex) {
        writer.writeRaw(slice);
      } else {
        Accumulator empty = Accumulator.create(table.getAggregates().get(index));
        empty.grow(1);
        empty.write(writer, new int[] {0});
      }
    }
    return writer.toBuffer();
  }
}
