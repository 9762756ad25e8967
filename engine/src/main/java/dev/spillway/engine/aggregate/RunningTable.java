package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups with their aggregates over the steps of a long window. A group is <em>live</em> while one
 * of its steps has not expired. Any other group only reserves a number for its key, until {@link
 * #removeGroup}.
 */
public final class RunningTable {
  private static final int MAX_BATCH_ROWS = 512;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ViewDefinition view;
  private final KeyIndex keys;
  private final List<RunningColumn> columns;
  private final double phase;
  private int[] stepCounts = new int[0];
  private int liveGroupCount;

  /** {@code phase} is from 0 to 1. Tables that differ in it do rare work at different steps. */
  public RunningTable(ViewDefinition view, double phase) {
    this.view = view;
    this.phase = phase;
    keys = KeyIndex.create(view.groupKeys().stream().map(Expression::type).toList(), List.of());
    columns =
        view.aggregates().stream()
            .map(aggregate -> RunningColumn.create(aggregate, view.window(), phase))
            .toList();
  }

  /** Returns the aggregates whose state is a set of values for each group. */
  public List<ValueSetAccumulator> listSets() {
    return columns.stream().flatMap(column -> column.findSets().stream()).toList();
  }

  /** Moves the steps that its aggregates keep to {@code store}. Each is read only once more. */
  public void spillSteps(BlockStore store) {
    columns.forEach(column -> column.listStacks().forEach(stack -> stack.spillPages(store)));
  }

  /** Frees what a table that is no longer used has in a store. */
  public void releaseBlocks() {
    listSets().forEach(ValueSetAccumulator::releaseSpilledSets);
    columns.forEach(column -> column.listStacks().forEach(RecordStack::releasePages));
  }

  /** Returns the most groups that it has had at once, live or not. */
  public int getPeakGroupCount() {
    return keys.getSize();
  }

  public int getLiveGroupCount() {
    return liveGroupCount;
  }

  /** Returns a number above that of any group. */
  public int getCapacity() {
    return stepCounts.length;
  }

  public long getMemoryBytes() {
    long byteCount = keys.getMemoryBytes() + 4L * stepCounts.length;
    for (RunningColumn column : columns) {
      byteCount += column.getMemoryBytes();
    }
    return byteCount;
  }

  public boolean isLive(int group) {
    return stepCounts[group] > 0;
  }

  public int[] listLiveGroups() {
    return streamGroupsWithSteps(1).toArray();
  }

  /**
   * Adds the result of {@link GroupTable#encodeGroups}, and returns its groups. In a HOP, steps
   * must not descend.
   */
  public int[] addStep(ByteBuffer encoded, int step) {
    WireReader reader = new WireReader(encoded);
    int[] groups = mergeKeys(reader, reader.readCount());
    for (int group : groups) {
      liveGroupCount += stepCounts[group]++ == 0 ? 1 : 0;
    }
    columns.forEach(column -> column.addStep(reader, groups, step));
    return groups;
  }

  /** Removes the arguments of the oldest {@link #addStep} from a HOP, and returns their groups. */
  public int[] expireStep(ByteBuffer encoded, int step) {
    WireReader reader = new WireReader(encoded);
    int[] groups = mergeKeys(reader, reader.readCount());
    for (int group : groups) {
      liveGroupCount -= --stepCounts[group] == 0 ? 1 : 0;
    }
    columns.forEach(column -> column.expireStep(reader, groups, step));
    return groups;
  }

  /** Returns the group of each of the {@code sourceGroups} of {@code source}. It adds only keys. */
  public int[] addKeys(GroupTable source, int[] sourceGroups) {
    WireWriter writer = new WireWriter(16 + 8 * sourceGroups.length);
    source.getKeys().write(writer, sourceGroups);
    return mergeKeys(new WireReader(writer.toBuffer()), sourceGroups.length);
  }

  /** As {@link #addKeys(GroupTable, int[])}, for the result of {@link GroupTable#encodeGroups}. */
  public int[] addKeys(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    return mergeKeys(reader, reader.readCount());
  }

  /** Returns a table with the keys of the distinct {@code groups}, in order, and without input. */
  public GroupTable copyKeys(int[] groups) {
    WireWriter writer = new WireWriter(16 + 8 * groups.length);
    keys.write(writer, groups);
    GroupTable copy = new GroupTable(view);
    var _ = copy.mergeKeys(new WireReader(writer.toBuffer()), groups.length);
    copy.growAccumulators();
    return copy;
  }

  /** Returns the groups with at least {@code minCount} of the calls of {@link #addStep}. */
  public IntStream streamGroupsWithSteps(int minCount) {
    return IntStream.range(0, keys.getSize()).filter(group -> stepCounts[group] >= minCount);
  }

  /** Frees the number of a group that is not live. */
  public void removeGroup(int group) {
    keys.remove(group);
  }

  /** Frees the memory of removed keys, if they are many. */
  public void compactKeys() {
    keys.compact(0.5 + phase);
  }

  /** Returns the states of a window that is no HOP. The table must not change them. */
  public GroupTable asGroupTable() {
    Accumulator[] accumulators =
        columns.stream()
            .map(column -> ((RunningColumn.Total) column).accumulator())
            .toArray(Accumulator[]::new);
    return new GroupTable(view, keys, accumulators);
  }

  /** Returns the results of {@code groups}. */
  public Results getResults(int[] groups) {
    return new Results(groups, null, groups);
  }

  /** Returns the results of {@code groups}, each merged with its one of {@code pendingGroups}. */
  public Results getResults(int[] groups, GroupTable pending, int[] pendingGroups) {
    return new Results(groups, pending, pendingGroups);
  }

  private int[] mergeKeys(WireReader reader, int groupCount) {
    int[] groups = new int[groupCount];
    keys.merge(reader, groups);
    if (keys.getSize() > stepCounts.length) {
      int capacity = Math.max(keys.getSize(), stepCounts.length + stepCounts.length / 2);
      stepCounts = Arrays.copyOf(stepCounts, capacity);
      columns.forEach(column -> column.grow(capacity));
    }
    return groups;
  }

  /** A list of groups, whose results are computed on demand. */
  public final class Results {
    private final int[] groups;
    private final @Nullable GroupTable pending;
    private final int[] pendingGroups;

    private Results(int[] groups, @Nullable GroupTable pending, int[] pendingGroups) {
      this.groups = groups;
      this.pending = pending;
      this.pendingGroups = pendingGroups;
    }

    public int[] getGroups() {
      return groups;
    }

    /** Returns those whose group is in {@code selectedGroups}. */
    public Results select(BitSet selectedGroups) {
      int[] indexes =
          IntStream.range(0, groups.length)
              .filter(index -> selectedGroups.get(groups[index]))
              .toArray();
      return new Results(
          Arrays.stream(indexes).map(index -> groups[index]).toArray(),
          pending,
          Arrays.stream(indexes).map(index -> pendingGroups[index]).toArray());
    }

    /** As {@link GroupSource#getMaxGroupBytes}. */
    public long getMaxGroupBytes() {
      long byteCount = keys.getMaxKeyBytes() + (pending == null ? 0 : pending.getMaxGroupBytes());
      for (RunningColumn column : columns) {
        byteCount += column.getMaxValueBytes();
      }
      return byteCount;
    }

    /** Loads the keys of {@code count} groups from index {@code start} into rows from 0. */
    public void loadKeys(int start, int count, ValueVector[] keyVectors) {
      keys.load(groups, start, count, keyVectors);
    }

    /** As {@link #loadKeys}, for the results of the aggregate at {@code aggregateIndex}. */
    public void loadAggregate(int aggregateIndex, int start, int count, ValueVector result) {
      RunningColumn.Operand operand =
          pending == null
              ? null
              : new RunningColumn.Operand(
                  pending.getAccumulator(aggregateIndex),
                  Arrays.copyOfRange(pendingGroups, start, start + count));
      columns
          .get(aggregateIndex)
          .load(Arrays.copyOfRange(groups, start, start + count), operand, result);
    }

    /** Encodes all results, for a table of {@link ViewDefinition#withFinishedAggregates}. */
    public void encodeFinished(Consumer<ByteBuffer> consumer) {
      int batchRows = Math.clamp(MAX_BATCH_BYTES / (1 + getMaxGroupBytes()), 1, MAX_BATCH_ROWS);
      for (int start = 0; start < groups.length; start += batchRows) {
        int count = Math.min(batchRows, groups.length - start);
        WireWriter writer =
            new WireWriter(16 + 6 * count * (1 + columns.size())).writeVarInt(count);
        keys.write(writer, Arrays.copyOfRange(groups, start, start + count));
        for (int index = 0; index < columns.size(); index++) {
          ValueVector result =
              new ValueVector(view.aggregates().get(index).type(), new ByteArena(0), count);
          loadAggregate(index, start, count, result);
          FinishedAccumulator.writeResults(writer, result, count);
        }
        consumer.accept(writer.toBuffer());
      }
    }
  }
}
