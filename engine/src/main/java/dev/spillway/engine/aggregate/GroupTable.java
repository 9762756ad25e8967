package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FanOut;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one view with their partial aggregates. Executors, combiners and mergers all use
 * it. Its encoding is columnar: the group count, all keys, then all states of each aggregate.
 */
public final class GroupTable implements OutputState, GroupSource {
  private static final int LONG_STRING_BYTES = 128;
  private static final int MAX_NUMBER_STATE_BYTES = 20;
  private static final int NO_SET_LIMIT = -1;

  private final List<DataType> keyTypes;
  private final List<Integer> impliedKeys;
  private final List<Aggregate> aggregates;
  private final boolean hasFinishedCandidates;
  private final KeyIndex keys;
  private final Accumulator[] accumulators;
  private final @Nullable PartnerIndex partners;
  private int capacity;

  /** The groups of a shared key index for which every row has failed in this view. */
  private final BitSet emptyGroups = new BitSet(0);

  /** The size of the key index when {@link #emptyGroups} was last updated. */
  private int trackedGroupCount;

  public GroupTable(ViewDefinition view) {
    this(view, createKeyIndex(view));
  }

  private static KeyIndex createKeyIndex(ViewDefinition view) {
    KeyIndex index = KeyIndex.create(listKeyTypes(view), view.getDistributionKeys());
    return Collector.isCollector(view)
        ? new StepKeyIndex(Collector.getAssignment(view), index)
        : index;
  }

  private GroupTable(ViewDefinition view, KeyIndex keys) {
    this(
        view,
        keys,
        view.aggregates().stream().map(Accumulator::create).toArray(Accumulator[]::new));
  }

  GroupTable(ViewDefinition view, KeyIndex keys, Accumulator[] accumulators) {
    this.keys = keys;
    this.accumulators = accumulators;
    keyTypes = listKeyTypes(view);
    impliedKeys = view.findFanOut().isPresent() ? view.findFanOut().get().impliedKeys() : List.of();
    aggregates = view.aggregates();
    hasFinishedCandidates = view.hasFinishedCandidates();
    Optional<FanOut> fanOut = view.findFanOut();
    partners = fanOut.isPresent() ? new PartnerIndex(fanOut.get(), (BytesKeyIndex) keys) : null;
  }

  private static List<DataType> listKeyTypes(ViewDefinition view) {
    return view.groupKeys().stream().map(Expression::type).toList();
  }

  /** Returns a table for {@code view} on this table's key index, whose memory counts for both. */
  GroupTable shareKeys(ViewDefinition view) {
    return new GroupTable(view, keys);
  }

  /** Lets {@code threads} share the merge of a large group, if they are idle. */
  public void setHelperThreads(List<? extends Executor> threads) {
    for (Accumulator accumulator : accumulators) {
      accumulator.setHelperThreads(threads);
    }
  }

  List<Aggregate> getAggregates() {
    return aggregates;
  }

  public Accumulator getAccumulator(int aggregateIndex) {
    return accumulators[aggregateIndex];
  }

  KeyIndex getKeys() {
    return keys;
  }

  @Override
  public int getGroupCount() {
    return keys.getSize();
  }

  @Override
  public long getKeyCount() {
    return keys.getSize();
  }

  @Override
  public long getMemoryBytes() {
    long byteCount = keys.getMemoryBytes();
    for (Accumulator accumulator : accumulators) {
      byteCount += accumulator.getMemoryBytes();
    }
    return byteCount;
  }

  @Override
  public long getMaxGroupBytes() {
    long byteCount = keys.getMaxKeyBytes();
    for (Accumulator accumulator : accumulators) {
      byteCount += accumulator.getMaxValueBytes();
    }
    return byteCount;
  }

  long getKeyMemoryBytes() {
    return keys.getMemoryBytes();
  }

  /** Sets {@code groupByRow} for each selected row, creating the groups that are new. */
  void addKeys(ValueVector[] keyVectors, Selection selection, int[] groupByRow) {
    keys.addRows(keyVectors, selection, groupByRow);
  }

  void addValues(int aggregateIndex, ValueVector input, Selection selection, int[] groupByRow) {
    growAccumulators();
    accumulators[aggregateIndex].addRows(input, selection, groupByRow);
  }

  /**
   * Notes which groups have a row, after each {@link #addKeys} on the key index.
   *
   * @param hasFailedRows whether {@code rows} lacks some whose keys were added
   */
  void trackGroups(Selection rows, int[] groupByRow, boolean hasFailedRows) {
    if (hasFailedRows || !emptyGroups.isEmpty()) {
      emptyGroups.set(trackedGroupCount, keys.getSize());
      for (int index = 0; index < rows.count; index++) {
        emptyGroups.clear(groupByRow[rows.rows[index]]);
      }
    }
    trackedGroupCount = keys.getSize();
  }

  /** As {@link #trackGroups}, for merged {@code groups} that are empty at {@code emptyIndexes}. */
  void trackMergedGroups(int[] groups, BitSet emptyIndexes) {
    if (!emptyIndexes.isEmpty() || !emptyGroups.isEmpty()) {
      emptyGroups.set(trackedGroupCount, keys.getSize());
      for (int index = 0; index < groups.length; index++) {
        if (!emptyIndexes.get(index)) {
          emptyGroups.clear(groups[index]);
        }
      }
    }
    trackedGroupCount = keys.getSize();
  }

  @Override
  public void merge(ByteBuffer encoded) {
    var _ = mergeGroups(encoded);
  }

  /** As {@link #merge}, and returns the group of each encoded one. */
  public int[] mergeGroups(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    int[] groups = mergeKeys(reader, reader.readCount());
    mergeValues(reader, groups);
    return groups;
  }

  /** Returns the group of each key that it reads. */
  int[] mergeKeys(WireReader reader, int groupCount) {
    int[] groups = new int[groupCount];
    keys.merge(reader, groups);
    return groups;
  }

  void mergeValues(WireReader reader, int[] groups) {
    growAccumulators();
    for (Accumulator accumulator : accumulators) {
      accumulator.merge(reader, groups);
    }
  }

  /** As {@link Accumulator#mergePartial}. */
  void mergePartialValues(WireReader reader, int[] groups) {
    growAccumulators();
    for (Accumulator accumulator : accumulators) {
      accumulator.mergePartial(reader, groups);
    }
  }

  void validateKeys(WireReader reader, int groupCount) {
    keys.validate(reader, groupCount, keyTypes);
  }

  void validateValues(WireReader reader, int groupCount) {
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].validate(reader, groupCount, aggregates.get(index).type());
    }
    if (reader.remaining() > 0) {
      throw new FormatException(reader.remaining() + " bytes follow the last group");
    }
  }

  @Override
  public ByteBuffer[] split(KeyGroups keyGroups) {
    int[][] members = listGroupsByKeyGroup(keyGroups);
    ByteBuffer[] encoded = new ByteBuffer[members.length];
    for (int keyGroup = 0; keyGroup < members.length; keyGroup++) {
      encoded[keyGroup] = encodeGroups(members[keyGroup]);
    }
    return encoded;
  }

  /** Returns the groups of each key group, without the empty ones. */
  public int[][] listGroupsByKeyGroup(KeyGroups keyGroups) {
    int keyGroupCount = keyGroups.count();
    int[] keyGroupByGroup = new int[keys.getSize()];
    int[] sizes = new int[keyGroupCount];
    for (int group = 0; group < keyGroupByGroup.length; group++) {
      keyGroupByGroup[group] =
          keyGroupCount == 1 ? 0 : keyGroups.getKeyGroup(getVirtualGroup(group, keyGroups));
      sizes[keyGroupByGroup[group]] += emptyGroups.get(group) ? 0 : 1;
    }
    int[][] members = new int[keyGroupCount][];
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      members[keyGroup] = new int[sizes[keyGroup]];
      sizes[keyGroup] = 0;
    }
    for (int group = 0; group < keyGroupByGroup.length; group++) {
      int keyGroup = keyGroupByGroup[group];
      if (!emptyGroups.get(group)) {
        members[keyGroup][sizes[keyGroup]++] = group;
      }
    }
    int broadcastGroup = partners == null ? PartnerIndex.NO_PARTNER : partners.findBroadcastGroup();
    for (int keyGroup = 0;
        broadcastGroup >= 0 && !emptyGroups.get(broadcastGroup) && keyGroup < keyGroupCount;
        keyGroup++) {
      if (keyGroup != keyGroupByGroup[broadcastGroup]) {
        members[keyGroup] = Arrays.copyOf(members[keyGroup], sizes[keyGroup] + 1);
        members[keyGroup][sizes[keyGroup]] = broadcastGroup;
      }
    }
    return members;
  }

  /**
   * Gives the groups of a {@link FanOut} the aggregates of their partners. All must be complete.
   */
  public void linkPartners() {
    if (partners != null && !partners.isLinked()) {
      int[] groups = listGroups();
      sortGroups(groups);
      var _ = partners.linkGroups(groups, PartnerIndex.NO_PARTNER);
    }
  }

  /**
   * As {@link #linkPartners}, for one key range. It takes the last partner of the earlier ranges,
   * and returns that for the next one, encoded.
   */
  Optional<ByteBuffer> linkPartners(int[] sortedGroups, Optional<ByteBuffer> previousPartner) {
    if (partners == null) {
      return Optional.empty();
    }
    int previous =
        previousPartner
            .map(encoded -> mergeGroups(encoded.duplicate())[0])
            .orElse(PartnerIndex.NO_PARTNER);
    int last = partners.linkGroups(sortedGroups, previous);
    return last == previous ? previousPartner : Optional.of(encodeGroups(new int[] {last}));
  }

  /** Cuts {@code groups} into slices of about {@code byteCount}, without the sets above that. */
  List<int[]> sliceGroups(int[] groups, int byteCount) {
    List<int[]> slices = new ArrayList<>();
    int start = 0;
    long sliceBytes = 0;
    for (int index = 0; index < groups.length; index++) {
      int[] group = {groups[index]};
      sliceBytes += keys.countKeyBytes(group) + Long.BYTES;
      for (Accumulator accumulator : accumulators) {
        sliceBytes += (long) countValueBytes(accumulator, group, byteCount) + Long.BYTES;
      }
      if (sliceBytes >= byteCount || index == groups.length - 1) {
        slices.add(Arrays.copyOfRange(groups, start, index + 1));
        start = index + 1;
        sliceBytes = 0;
      }
    }
    return slices;
  }

  /** As {@link KeyIndex#computeKeyHash}. */
  public long computeKeyHash(int group) {
    return keys.computeKeyHash(group);
  }

  public int getVirtualGroup(int group, KeyGroups keyGroups) {
    return keyGroups.getVirtualGroup(
        partners == null ? keys.computeKeyHash(group) : partners.computeHash(group));
  }

  public int getResultGroup(int group, KeyGroups resultGroups) {
    return resultGroups.count() == 1
        ? 0
        : resultGroups.getKeyGroup(
            resultGroups.getVirtualGroup(keys.computeDistributionHash(group)));
  }

  /** Returns a function from a group to its partition. */
  public IntUnaryOperator createPartitioner(Partitioning partitioning) {
    IntToLongFunction computeHash =
        partitioning.keyTypes().isEmpty()
            ? group -> keys.computePartitionHash(group, partitioning.keyIndexes())
            : new ConvertedKeyHash(keys, keyTypes, impliedKeys, partitioning);
    return group ->
        KeyGroups.reduceHash(computeHash.applyAsLong(group), partitioning.partitionCount());
  }

  /** Encodes {@code groups} for {@link #merge}. */
  public ByteBuffer encodeGroups(int[] groups) {
    return encodeGroups(groups, true, false);
  }

  /** As {@link #encodeGroups}, without the sets that {@link GroupBlocks#encodeLargeSets} has. */
  public ByteBuffer encodeWithoutLargeSets(int[] groups, int maxSetBytes) {
    return encodeGroups(groups, true, false, maxSetBytes);
  }

  /** Encodes complete {@code groups} for a table of {@link ViewDefinition#getCandidateView}. */
  public ByteBuffer encodeCandidates(int[] groups) {
    if (!hasFinishedCandidates) {
      return encodeGroups(groups);
    }
    ValueVector[] results = new ValueVector[aggregates.size()];
    ByteArena arena = new ByteArena(0);
    Arrays.setAll(
        results, index -> new ValueVector(aggregates.get(index).type(), arena, groups.length));
    loadResults(groups, 0, groups.length, results);
    WireWriter writer = new WireWriter().writeVarInt(groups.length);
    keys.write(writer, groups);
    for (ValueVector result : results) {
      FinishedAccumulator.writeResults(writer, result, groups.length);
    }
    return writer.toBuffer();
  }

  ByteBuffer encodeKey(int group) {
    WireWriter writer = new WireWriter();
    keys.write(writer, new int[] {group});
    return writer.toBuffer();
  }

  /** A section has all groups, in order, and the bit set of the empty ones after their count. */
  ByteBuffer encodeGroups(int[] groups, boolean includesKeys, boolean isSection) {
    return encodeGroups(groups, includesKeys, isSection, NO_SET_LIMIT);
  }

  private ByteBuffer encodeGroups(
      int[] groups, boolean includesKeys, boolean isSection, int maxSetBytes) {
    int stringBytes = includesKeys ? keys.countKeyBytes(groups) : 0;
    for (Accumulator accumulator : accumulators) {
      stringBytes += countValueBytes(accumulator, groups, maxSetBytes);
    }
    // Long strings get space for the longest states, because growing would double their copy.
    int stateBytes =
        stringBytes > LONG_STRING_BYTES * (long) groups.length ? MAX_NUMBER_STATE_BYTES : 2;
    WireWriter writer =
        new WireWriter(
            32
                + emptyGroups.length() / Byte.SIZE
                + stringBytes
                + groups.length * (4 + stateBytes * accumulators.length));
    writer.writeVarInt(groups.length);
    if (isSection) {
      writer.writeBytes(ByteBuffer.wrap(emptyGroups.toByteArray()));
    }
    if (includesKeys) {
      keys.write(writer, groups);
    }
    for (int index = 0; index < accumulators.length; index++) {
      Accumulator accumulator = accumulators[index];
      if (accumulator instanceof ValueSetAccumulator sets && maxSetBytes != NO_SET_LIMIT) {
        sets.writeSmallSets(writer, groups, maxSetBytes);
      } else if (partners != null && partners.suppliesAggregate(index)) {
        accumulator.write(writer, partners.listPartners(groups, 0, groups.length));
      } else {
        accumulator.write(writer, groups);
      }
    }
    return writer.toBuffer();
  }

  private static int countValueBytes(Accumulator accumulator, int[] groups, int maxSetBytes) {
    return accumulator instanceof ValueSetAccumulator sets && maxSetBytes != NO_SET_LIMIT
        ? sets.countValueBytes(groups, maxSetBytes)
        : accumulator.countValueBytes(groups);
  }

  public int[] listGroups() {
    return keys.listGroups();
  }

  /** Returns the {@code groups} of a collector by step, in time order. */
  public List<int[]> splitBySteps(int[] groups) {
    return ((StepKeyIndex) keys).splitBySteps(groups);
  }

  /** Returns the step of a collector's group. */
  public long getStepStart(int group) {
    return ((StepKeyIndex) keys).getStepStart(group);
  }

  /** Sorts distinct {@code groups} by key, in place. */
  public void sortGroups(int[] groups) {
    keys.sortGroups(groups);
  }

  public int compareGroups(int left, int right) {
    return keys.compareGroups(left, right);
  }

  /** Several threads may load at once, while none changes the table. */
  @Override
  public void loadKeys(int[] groups, int start, int count, ValueVector[] keyVectors) {
    keys.load(groups, start, count, keyVectors);
  }

  @Override
  public void loadResults(int[] groups, int start, int count, ValueVector[] resultVectors) {
    for (int index = 0; index < accumulators.length; index++) {
      if (partners != null && partners.suppliesAggregate(index)) {
        accumulators[index].loadAll(
            partners.listPartners(groups, start, count), 0, count, resultVectors[index]);
      } else {
        accumulators[index].loadAll(groups, start, count, resultVectors[index]);
      }
    }
  }

  void growAccumulators() {
    if (keys.getSize() > capacity) {
      capacity = Math.max(keys.getSize(), 2 * capacity);
      for (Accumulator accumulator : accumulators) {
        accumulator.grow(capacity);
      }
    }
  }
}
