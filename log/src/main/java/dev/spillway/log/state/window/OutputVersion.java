package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.ClusterSettings;
import java.util.List;
import java.util.Optional;

/**
 * One definition of an output. Dead letters have a single one, without a {@code view}.
 *
 * @param tableId see {@link ViewDefinition#getSourceId}
 * @param partitionCount the partitions over which it would spread its rows in a new stream
 * @param partitionKeys the indexes of the group keys whose hash selects a row's partition, as in
 *     the view's earlier versions. It is empty if a row's result group selects it
 * @param partitionKeyTypes the earlier types of those keys, or none if the present ones give the
 *     same hash. A join with one Kafka key has it to hash that key as a view without others does
 * @param windowMillis the length of a window, or of a step
 * @param stateStartMillis when its running state began, which can be in an earlier version. It is 0
 *     if its table had no input before, or if it has no such state
 */
public record OutputVersion(
    int tableId,
    long windowMillis,
    int partitionCount,
    Optional<ViewDefinition> view,
    List<Integer> partitionKeys,
    List<DataType> partitionKeyTypes,
    long stateStartMillis) {
  public OutputVersion(
      int tableId,
      long windowMillis,
      int partitionCount,
      Optional<ViewDefinition> view,
      List<Integer> partitionKeys,
      List<DataType> partitionKeyTypes) {
    this(tableId, windowMillis, partitionCount, view, partitionKeys, partitionKeyTypes, 0);
  }

  public static OutputVersion forView(ViewDefinition view, ClusterSettings settings) {
    return new OutputVersion(
        view.getSourceId(),
        view.windowMillis(),
        settings.getResultGroupCount(view),
        Optional.of(view),
        List.of(),
        List.of());
  }

  public static OutputVersion forDeadLetters(TableDefinition table, ClusterSettings settings) {
    return new OutputVersion(
        table.id(),
        DeadLetterWindow.LENGTH_MILLIS,
        settings.keyGroupCount(),
        Optional.empty(),
        List.of(),
        List.of());
  }

  /** Returns the version of {@code next}, in which an unchanged key keeps its partition. */
  public OutputVersion createSuccessor(
      ViewDefinition next, ClusterSettings settings, int entryVersion) {
    ViewDefinition current = view.orElseThrow();
    int nextPartitionCount = settings.getResultGroupCount(next);
    if (entryVersion > 7 && usesOnlyFirstPartition()) {
      boolean isPinned =
          nextPartitionCount > 1
              && (PartitionKeys.hasSameKeys(current, next)
                  || (entryVersion > 9 && PartitionKeys.hasSameKafkaKey(current, next)));
      return new OutputVersion(
          next.getSourceId(),
          next.windowMillis(),
          nextPartitionCount,
          Optional.of(next),
          isPinned ? PartitionKeys.FIRST_PARTITION : List.of(),
          List.of());
    }
    List<Integer> currentKeys =
        partitionKeys.isEmpty() && partitionCount > 1
            ? PartitionKeys.listDefaultKeys(current)
            : partitionKeys;
    List<Integer> keys =
        Optional.of(PartitionKeys.translateKafkaKeys(currentKeys, current, next))
            .filter(translated -> entryVersion > 9 && !translated.isEmpty())
            .orElseGet(() -> PartitionKeys.translateKeys(currentKeys, current, next));
    if (entryVersion > 9 && keys.isEmpty()) {
      return forView(next, settings).withKafkaKeyPartitions();
    }
    List<DataType> currentTypes =
        partitionKeyTypes.isEmpty()
            ? PartitionKeys.listTypes(currentKeys, current)
            : partitionKeyTypes;
    boolean needsTypes =
        entryVersion > 9
            && PartitionKeys.isOnlyKeyOfJoin(keys, next)
            && (current.groupKeys().size() == 1 || !partitionKeyTypes.isEmpty());
    List<DataType> types =
        entryVersion > 6
            ? PartitionKeys.listRetainedTypes(currentTypes, keys, next, needsTypes)
            : List.of();
    boolean isDefault =
        nextPartitionCount > 1
            && types.isEmpty()
            && keys.equals(PartitionKeys.listDefaultKeys(next));
    return new OutputVersion(
        next.getSourceId(),
        next.windowMillis(),
        nextPartitionCount,
        Optional.of(next),
        isDefault ? List.of() : keys,
        types);
  }

  /**
   * Returns a copy that hashes the Kafka key as a plain aggregation would, if a join's result
   * groups depend on other values. No replacement without that join could compute those.
   */
  public OutputVersion withKafkaKeyPartitions() {
    ViewDefinition join = view.orElseThrow();
    List<Integer> keys = PartitionKeys.listKafkaKeys(join).stream().sorted().toList();
    if (keys.isEmpty()
        || join.topK().isPresent()
        || join.findFanOut().isEmpty()
        || keys.containsAll(PartitionKeys.listDefaultKeys(join))) {
      return this;
    }
    List<DataType> types = keys.size() == 1 ? PartitionKeys.listTypes(keys, join) : List.of();
    return new OutputVersion(
        tableId, windowMillis, partitionCount, view, keys, types, stateStartMillis);
  }

  boolean isByEventTime() {
    return view.isPresent() && view.get().window().isByEventTime();
  }

  public boolean isDerived() {
    return view.isPresent() && view.get().isDerived();
  }

  boolean hasRunningState() {
    return view.isPresent() && view.get().window().hasRunningState();
  }

  public OutputVersion withStateStart(long startMillis) {
    return new OutputVersion(
        tableId, windowMillis, partitionCount, view, partitionKeys, partitionKeyTypes, startMillis);
  }

  /** Returns the start of the window or step of {@code timeMillis}, if no time is lost. */
  public long alignStart(long timeMillis) {
    return view.isPresent()
        ? view.get().window().getStepStart(timeMillis)
        : timeMillis - Math.floorMod(timeMillis, windowMillis);
  }

  /** The counterpart of {@link #alignStart}. */
  public long alignEnd(long timeMillis) {
    return alignStart(timeMillis) + windowMillis;
  }

  /** Panes are cut at each whole second of arrival time, and at the end of each window or step. */
  long alignPaneStart(long timeMillis) {
    return isByEventTime()
        ? alignStart(timeMillis)
        : Math.max(alignStart(timeMillis), floorToSecond(timeMillis));
  }

  /** The counterpart of {@link #alignPaneStart}. */
  long alignPaneEnd(long timeMillis) {
    return isByEventTime()
        ? alignEnd(timeMillis)
        : Math.min(alignEnd(timeMillis), floorToSecond(timeMillis) + StageGraph.PANE_MILLIS);
  }

  private static long floorToSecond(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, StageGraph.PANE_MILLIS);
  }

  public OutputVersion withView(ViewDefinition other) {
    return new OutputVersion(
        tableId,
        windowMillis,
        partitionCount,
        Optional.of(other),
        partitionKeys,
        partitionKeyTypes,
        stateStartMillis);
  }

  private boolean usesOnlyFirstPartition() {
    return partitionKeys.isEmpty()
        ? partitionCount == 1
        : partitionKeys.equals(PartitionKeys.FIRST_PARTITION);
  }

  /**
   * Returns the first window that has not ended and does not start before {@code earliestMillis},
   * which is 0 for a table without input. A long window can start with any pane of a step.
   */
  public long getFirstWindowStart(long earliestMillis, long nowMillis) {
    return view.isPresent() && view.get().window().isLong() && earliestMillis != 0
        ? Math.max(alignPaneStart(nowMillis), alignPaneEnd(earliestMillis - 1))
        : Math.max(alignStart(nowMillis), alignEnd(earliestMillis - 1));
  }

  /** A view that equals the one in {@code catalog} shares its memory. */
  static OutputVersion readFrom(WireReader reader, Catalog catalog) {
    return new OutputVersion(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarInt(),
        PlanEncoding.readVersioned(reader, input -> input.readOptional(ViewDefinition::readFrom))
            .map(view -> catalog.findView(view.id()).filter(view::equals).orElse(view)),
        reader.getVersion() > 4 ? reader.readList(WireReader::readVarInt) : List.of(),
        reader.getVersion() > 6 ? reader.readList(DataType::readFrom) : List.of(),
        reader.getVersion() > 8 ? reader.readVarLong() : 0);
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(tableId).writeVarLong(windowMillis).writeVarInt(partitionCount);
    writer.writeByte(PlanEncoding.VERSION).writeOptional(view, ViewDefinition::writeTo);
    writer.writeList(partitionKeys, (index, output) -> output.writeVarInt(index));
    writer.writeList(partitionKeyTypes, DataType::writeTo).writeVarLong(stateStartMillis);
  }
}
