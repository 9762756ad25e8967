package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.time.LostHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The window progress of one view, of a keyed table's changes, or of a table's dead letters. */
public final class OutputProgress {
  static final int MAX_STEPS_AHEAD = 16;

  private final OutputId id;
  private final String name;

  /**
   * The versions of the unpublished windows, by start time. Each start is a window boundary of its
   * own version and of the previous one.
   */
  private final NavigableMap<Long, Version> versions = new TreeMap<>();

  private final NavigableMap<Long, PendingWindow> pendingWindows = new TreeMap<>();
  private long nextWindowStart;

  /** A cache, because each entry asks for the joined tables of the views that are late. */
  private final IdentityHashMap<ViewDefinition, int[]> joinedIdsByView = new IdentityHashMap<>();

  private LostHistory lostHistory = LostHistory.NONE;

  /** It exists from the first version with running state. */
  private @Nullable StateLog stateLog;

  /** The rows of a keyed table, which take the place of its published windows. */
  private final @Nullable TableLog tableLog;

  /** The committed windows of a collector, which take the place of its published ones. */
  private final @Nullable CollectedLog collectedLog;

  /** The steps of a view by event time. All times of such an output are event times. */
  private final @Nullable EventSteps eventSteps;

  private final boolean isByArrivalTime;

  /** It exists from the first version that reads inner views. */
  private @Nullable DerivedInput derivedInput;

  /** Null unless it is an inner view. */
  private @Nullable InnerRole innerRole;

  /**
   * One definition of an output. Dead letters have a single one, without a {@code view}.
   *
   * @param tableId see {@link ViewDefinition#getSourceId}
   * @param partitionCount the partitions over which it would spread its rows in a new stream
   * @param partitionKeys the indexes of the group keys whose hash selects a row's partition, as in
   *     the view's earlier versions. It is empty if a row's result group selects it
   * @param partitionKeyTypes the earlier types of those keys, or none if the present ones give the
   *     same hash
   * @param windowMillis the length of a window, or of a step
   * @param stateStartMillis when its running state began, which can be in an earlier version. It is
   *     0 if its table had no input before, or if it has no such state
   */
  public record Version(
      int tableId,
      long windowMillis,
      int partitionCount,
      Optional<ViewDefinition> view,
      List<Integer> partitionKeys,
      List<DataType> partitionKeyTypes,
      long stateStartMillis) {
    public Version(
        int tableId,
        long windowMillis,
        int partitionCount,
        Optional<ViewDefinition> view,
        List<Integer> partitionKeys,
        List<DataType> partitionKeyTypes) {
      this(tableId, windowMillis, partitionCount, view, partitionKeys, partitionKeyTypes, 0);
    }

    public static Version forView(ViewDefinition view, ClusterSettings settings) {
      return new Version(
          view.getSourceId(),
          view.windowMillis(),
          settings.getResultGroupCount(view),
          Optional.of(view),
          List.of(),
          List.of());
    }

    public static Version forDeadLetters(TableDefinition table, ClusterSettings settings) {
      return new Version(
          table.id(),
          DeadLetterWindow.LENGTH_MILLIS,
          settings.keyGroupCount(),
          Optional.empty(),
          List.of(),
          List.of());
    }

    /** Returns the version of {@code next}, in which an unchanged key keeps its partition. */
    public Version createSuccessor(
        ViewDefinition next, ClusterSettings settings, int entryVersion) {
      ViewDefinition current = view.orElseThrow();
      int nextPartitionCount = settings.getResultGroupCount(next);
      if (entryVersion > 7 && usesOnlyFirstPartition()) {
        boolean isPinned = nextPartitionCount > 1 && PartitionKeys.hasSameKeys(current, next);
        return new Version(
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
      List<Integer> keys = PartitionKeys.translateKeys(currentKeys, current, next);
      List<DataType> currentTypes =
          partitionKeyTypes.isEmpty()
              ? PartitionKeys.listTypes(currentKeys, current)
              : partitionKeyTypes;
      List<DataType> types =
          entryVersion > 6 ? PartitionKeys.listRetainedTypes(currentTypes, keys, next) : List.of();
      boolean isDefault =
          nextPartitionCount > 1
              && types.isEmpty()
              && keys.equals(PartitionKeys.listDefaultKeys(next));
      return new Version(
          next.getSourceId(),
          next.windowMillis(),
          nextPartitionCount,
          Optional.of(next),
          isDefault ? List.of() : keys,
          types);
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

    public Version withStateStart(long startMillis) {
      return new Version(
          tableId,
          windowMillis,
          partitionCount,
          view,
          partitionKeys,
          partitionKeyTypes,
          startMillis);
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

    /**
     * Panes are cut at each whole second of arrival time, and at the end of each window or step.
     */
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

    Version withView(ViewDefinition other) {
      return new Version(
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
    private static Version readFrom(WireReader reader, Catalog catalog) {
      return new Version(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarInt(),
          PlanEncoding.readVersioned(reader, input -> input.readOptional(ViewDefinition::readFrom))
              .map(view -> catalog.findView(view.id()).filter(view::equals).orElse(view)),
          reader.getVersion() > 4 ? reader.readList(WireReader::readVarInt) : List.of(),
          reader.getVersion() > 6 ? reader.readList(DataType::readFrom) : List.of(),
          reader.getVersion() > 8 ? reader.readVarLong() : 0);
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarInt(tableId).writeVarLong(windowMillis).writeVarInt(partitionCount);
      writer.writeByte(PlanEncoding.VERSION).writeOptional(view, ViewDefinition::writeTo);
      writer.writeList(partitionKeys, (index, output) -> output.writeVarInt(index));
      writer.writeList(partitionKeyTypes, DataType::writeTo).writeVarLong(stateStartMillis);
    }
  }

  public OutputProgress(OutputId id, String name, Version version, long firstWindowStart) {
    this.id = id;
    this.name = name;
    versions.put(firstWindowStart, version);
    nextWindowStart = firstWindowStart;
    tableLog = version.view.filter(RowView::isRowView).isPresent() ? new TableLog(this) : null;
    collectedLog =
        version.view.filter(Collector::isCollector).isPresent() ? new CollectedLog(this) : null;
    isByArrivalTime = version.view.filter(ViewDefinition::isByEventTime).isEmpty();
    derivedInput = version.isDerived() ? new DerivedInput(this) : null;
    eventSteps = version.isByEventTime() ? new EventSteps(this, firstWindowStart != 0) : null;
  }

  /** Returns an output whose first window starts at or after {@code earliestMillis}. */
  public static OutputProgress create(
      OutputId id, String name, Version version, long earliestMillis, long nowMillis) {
    long startMillis = version.getFirstWindowStart(earliestMillis, nowMillis);
    boolean lacksInput = version.hasRunningState() && earliestMillis != 0;
    return new OutputProgress(
        id, name, version.withStateStart(lacksInput ? startMillis : 0), startMillis);
  }

  public Optional<TableLog> findTableLog() {
    return Optional.ofNullable(tableLog);
  }

  public Optional<CollectedLog> findCollectedLog() {
    return Optional.ofNullable(collectedLog);
  }

  public Optional<EventSteps> findEventSteps() {
    return Optional.ofNullable(eventSteps);
  }

  /** Returns whether its windows divide the arrival time, and so its tables' slices. */
  public boolean isByArrivalTime() {
    return isByArrivalTime;
  }

  public Optional<DerivedInput> findDerivedInput() {
    return Optional.ofNullable(derivedInput);
  }

  public Optional<InnerRole> findInnerRole() {
    return Optional.ofNullable(innerRole);
  }

  public void setInnerRole(InnerRole role) {
    innerRole = role;
  }

  /** Returns the end of its last window, which only a replaced inner view has. */
  public long getEndMillis() {
    return innerRole == null ? Long.MAX_VALUE : innerRole.endMillis();
  }

  /** Returns the inner windows of the window at {@code startMillis}, if that is inherited. */
  Optional<WindowSummary> findInheritedSummary(long startMillis) {
    return derivedInput == null ? Optional.empty() : derivedInput.findInheritedSummary(startMillis);
  }

  public LostHistory getLostHistory() {
    return lostHistory;
  }

  /**
   * Returns the time by which its closed windows end, at the sequencer's time {@code nowMillis}.
   */
  public long getClockMillis(long nowMillis) {
    if (eventSteps != null) {
      return eventSteps.getSealedMillis();
    }
    long maxMillis =
        findStateLog()
            .flatMap(StateLog::findPendingCopy)
            .map(StateCopy::startMillis)
            .orElse(getEndMillis());
    return Math.min(
        Math.min(maxMillis, getEndMillis()),
        derivedInput == null ? nowMillis : derivedInput.getClockMillis(nowMillis));
  }

  public Optional<StateLog> findStateLog() {
    return Optional.ofNullable(stateLog);
  }

  public Optional<Compaction> findCompaction() {
    if (collectedLog != null) {
      return collectedLog.findCompaction();
    }
    return tableLog != null
        ? tableLog.findCompaction()
        : findStateLog().flatMap(StateLog::findCompaction);
  }

  /** Creates the log once a version needs it. */
  public void openStateLog(KeyGroups keyGroups) {
    if (stateLog == null && versions.values().stream().anyMatch(Version::hasRunningState)) {
      stateLog = new StateLog(this, keyGroups);
    }
  }

  /** Returns the starts of the windows from {@code timeMillis}, if they have running state. */
  Optional<WindowStarts> findWindowStarts(long timeMillis) {
    Version version = getVersion(timeMillis);
    if (stateLog == null || !version.hasRunningState()) {
      return Optional.empty();
    }
    long restartMillis =
        Math.max(
            lostHistory.findPreviousEnd(timeMillis),
            stateLog.getRestartBefore(getWindowEnd(timeMillis)));
    return Optional.of(
        new WindowStarts(
            version.view.orElseThrow().window().withEventTime(Optional.empty()),
            Math.max(stateLog.getOriginMillis(version.stateStartMillis), restartMillis)));
  }

  /**
   * Creates the intervals of the next closed steps that have no input, but whose windows have. They
   * are computed ahead of their publication, so that each does not wait for the previous commit.
   */
  public void createStepsWithoutInput(long clockMillis) {
    long startMillis = nextWindowStart;
    for (int count = 0; stateLog != null && count < MAX_STEPS_AHEAD; count++) {
      Step step = stateLog.findStepFrom(startMillis).orElse(null);
      if (step == null || step.endMillis() > clockMillis) {
        return;
      }
      if (!pendingWindows.containsKey(step.startMillis()) && stateLog.hasEarlierInput(step)) {
        getOrCreateWindow(step.startMillis(), stateLog.getHolders().getPlacement().keyGroups());
      }
      startMillis = step.endMillis();
    }
  }

  public OutputId getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  /** Returns the version at {@code timeMillis}; for an earlier time than any, the first. */
  public Version getVersion(long timeMillis) {
    return Objects.requireNonNullElse(versions.floorEntry(timeMillis), versions.firstEntry())
        .getValue();
  }

  /** Returns the version whose running state one that starts at {@code switchMillis} could keep. */
  public Version getVersionBefore(long switchMillis) {
    // The log of the first unpublished step has only what that step's present version needs.
    return getVersion(switchMillis > nextWindowStart ? switchMillis - 1 : switchMillis);
  }

  public Stream<Long> streamSwitchTimes() {
    return versions.keySet().stream();
  }

  public Collection<Version> getVersions() {
    return versions.values();
  }

  /** Returns the version that is in the catalog, and its start time. */
  public Map.Entry<Long, Version> getLatestVersion() {
    return versions.lastEntry();
  }

  /** Returns whether a version reads the table, now or after a switch. */
  public boolean readsTable(int tableId) {
    return versions.values().stream().anyMatch(version -> version.tableId == tableId);
  }

  /** Returns whether a version joins a keyed table whose id is selected. */
  public boolean joinsTable(IntPredicate isSelected) {
    if (joinedIdsByView.size() > versions.size()) {
      joinedIdsByView.clear();
    }
    for (Version version : versions.values()) {
      if (version.view.isPresent()) {
        for (int tableId :
            joinedIdsByView.computeIfAbsent(version.view.get(), OutputProgress::listJoinedIds)) {
          if (isSelected.test(tableId)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static int[] listJoinedIds(ViewDefinition view) {
    return Stream.of(view.listRecordExpressions(), view.listGroupExpressions())
        .flatMap(roots -> Lookup.collect(roots).stream())
        .mapToInt(Lookup::tableId)
        .toArray();
  }

  /** Returns the columns that its versions join before the aggregate. */
  public Stream<Projection> streamProjections() {
    return versions.values().stream()
        .flatMap(version -> version.view.stream())
        .flatMap(view -> Projection.collect(view).stream());
  }

  /** Returns a time at or before the arrival of all input that its windows still retain. */
  public long getMinArrivalMillis() {
    if (pendingWindows.isEmpty()) {
      return Long.MAX_VALUE;
    }
    PendingWindow first = pendingWindows.firstEntry().getValue();
    return first
        .streamIntervals()
        .flatMap(interval -> interval.getSlices().stream())
        .mapToLong(Slice::startMillis)
        .min()
        .orElse(first.endMillis());
  }

  /** Returns whether an unpublished window takes the input of a table at {@code timeMillis}. */
  public boolean takesInput(int tableId, long timeMillis) {
    return eventSteps == null
        && nextWindowStart <= timeMillis
        && timeMillis < getEndMillis()
        && getVersion(timeMillis).tableId == tableId;
  }

  /**
   * Schedules {@code version} from {@code startMillis}, and cancels the versions that would have
   * started after {@code earliestMillis}.
   */
  public void switchVersion(long earliestMillis, long startMillis, Version version) {
    versions.tailMap(earliestMillis, false).clear();
    versions.put(startMillis, version);
    if (derivedInput == null && version.isDerived()) {
      derivedInput = new DerivedInput(this);
    }
  }

  /** Gives the one window at {@code startMillis} another version of the same length. */
  public void insertVersion(long startMillis, Version version) {
    versions.putIfAbsent(startMillis + version.windowMillis, getVersion(startMillis));
    versions.put(startMillis, version);
  }

  /** Applies {@code rebinder} to each version of a view, and returns whether one has changed. */
  public boolean rebindVersions(FunctionRebinder rebinder) {
    List<Version> previous = List.copyOf(versions.values());
    mapViews(rebinder::rebindView);
    return !previous.equals(List.copyOf(versions.values()));
  }

  void mapViews(UnaryOperator<ViewDefinition> mapper) {
    versions.replaceAll((_, version) -> version.withView(mapper.apply(version.view.orElseThrow())));
  }

  /** Lets the latest version, and its state, begin at the later time {@code startMillis}. */
  public void postponeLatestVersion(long startMillis) {
    Version latest = Objects.requireNonNull(versions.pollLastEntry()).getValue();
    nextWindowStart = versions.isEmpty() ? startMillis : nextWindowStart;
    versions.put(startMillis, latest.withStateStart(startMillis));
  }

  /**
   * Returns the incomplete intervals that end within {@code spanMillis} of the oldest one. Steps
   * are computed in order, so only the first of a backlog are among them, but all their panes.
   */
  public List<PendingInterval> listIncompleteIntervals(long spanMillis) {
    List<PendingInterval> intervals = new ArrayList<>();
    int stepCount = 0;
    for (PendingWindow window : pendingWindows.values()) {
      List<Pane> panes = window.getPanes();
      boolean isDeferred = window instanceof StepWindow && ++stepCount > 2 * MAX_STEPS_AHEAD;
      for (int index = 0; index < panes.size() + (isDeferred ? 0 : 1); index++) {
        PendingInterval interval = index < panes.size() ? panes.get(index) : window;
        if (!intervals.isEmpty()
            && interval.endMillis() - intervals.getFirst().endMillis() > spanMillis) {
          return intervals;
        }
        if (!interval.isComplete()) {
          intervals.add(interval);
        }
      }
    }
    return intervals;
  }

  /** Returns the length of the first window that is not published. */
  public long getWindowMillis() {
    return getWindowEnd(nextWindowStart) - nextWindowStart;
  }

  /**
   * Returns how many windows of equal length follow from the first that is not published, up to the
   * window boundary {@code endMillis}.
   */
  public long countEqualWindows(long endMillis) {
    long windowMillis = getWindowMillis();
    if (windowMillis != getVersion(nextWindowStart).windowMillis) {
      return 1;
    }
    long limitMillis =
        Math.min(getVersionEnd(nextWindowStart), lostHistory.findNextStart(nextWindowStart));
    limitMillis =
        Math.min(
            limitMillis,
            findInheritedSummary(nextWindowStart)
                .map(WindowSummary::getEndMillis)
                .orElse(limitMillis));
    return (Math.min(endMillis, limitMillis) - nextWindowStart) / windowMillis;
  }

  /**
   * Makes a view's windows end before each lost interval, and start again after it. Dead letters
   * are single rows, which claim nothing about their window.
   */
  public void setLostHistory(LostHistory lost) {
    if (id instanceof OutputId.DeadLetters || !isByArrivalTime()) {
      return;
    }
    lostHistory = lost;
    pendingWindows.forEach((start, window) -> window.truncateTo(getWindowEnd(start)));
    setNextWindowStart(nextWindowStart);
  }

  /** Returns the start of the first window that is not published. */
  public long getNextWindowStart() {
    return nextWindowStart;
  }

  /** Returns the start of the first version after {@code timeMillis}, or the highest long. */
  public long getVersionEnd(long timeMillis) {
    return Objects.requireNonNullElse(versions.higherKey(timeMillis), Long.MAX_VALUE);
  }

  public NavigableMap<Long, PendingWindow> getPendingWindows() {
    return pendingWindows;
  }

  public long getWindowStart(long timeMillis) {
    Version version = getVersion(timeMillis);
    long startMillis =
        Math.max(version.alignStart(timeMillis), lostHistory.findPreviousEnd(timeMillis));
    // Running state can begin inside a step.
    return version.stateStartMillis <= timeMillis
        ? Math.max(startMillis, version.stateStartMillis)
        : startMillis;
  }

  public long getWindowEnd(long timeMillis) {
    return Math.min(
        getVersion(timeMillis).alignEnd(timeMillis), lostHistory.findNextStart(timeMillis));
  }

  public PendingWindow getOrCreateWindow(long timeMillis, KeyGroups keyGroups) {
    return pendingWindows.computeIfAbsent(
        getWindowStart(timeMillis),
        start -> {
          PendingWindow window = createWindow(start, keyGroups);
          if (window instanceof ViewWindow viewWindow) {
            viewWindow.setInner(innerRole != null);
            findInheritedSummary(start)
                .ifPresent(inner -> viewWindow.setWindowStartMillis(inner.getWindowStart()));
          }
          return window;
        });
  }

  private PendingWindow createWindow(long start, KeyGroups keyGroups) {
    return switch (id) {
      case OutputId.Rows _ when stateLog != null && getVersion(start).hasRunningState() ->
          new StepWindow(
              id,
              name,
              getVersion(start),
              start,
              getWindowEnd(start),
              stateLog,
              stateLog.getHolders().getPlacement());
      // Any segments of a keyed table can be compacted together, so its key groups never
      // change.
      case OutputId.Rows _ ->
          new ViewWindow(
              id,
              name,
              getVersion(start),
              start,
              getWindowEnd(start),
              tableLog == null ? keyGroups : KeyGroups.onePerPartition(keyGroups.partitionCount()));
      case OutputId.DeadLetters(int tableId) ->
          new DeadLetterWindow(tableId, name, start, keyGroups);
    };
  }

  /** Makes the windows from the one at {@code timeMillis} unpublished again. */
  public PendingWindow reopenWindow(long timeMillis, KeyGroups keyGroups) {
    nextWindowStart = Math.min(nextWindowStart, getWindowStart(timeMillis));
    return getOrCreateWindow(timeMillis, keyGroups);
  }

  public void advance(long windowCount) {
    pendingWindows.remove(nextWindowStart);
    startAt(nextWindowStart + windowCount * getWindowMillis());
  }

  /** Makes the window at {@code startMillis} the first that is not published. */
  void startAt(long startMillis) {
    setNextWindowStart(startMillis);
    versions.headMap(Objects.requireNonNull(versions.floorKey(nextWindowStart))).clear();
  }

  private void setNextWindowStart(long minMillis) {
    nextWindowStart = skipLostTime(minMillis);
  }

  /** Returns the first time from {@code timeMillis} that is not lost. */
  long skipLostTime(long timeMillis) {
    return LostHistory.skipIntervals(lostHistory.intervals(), timeMillis);
  }

  public static OutputProgress readFrom(
      WireReader reader, Catalog catalog, KeyGroups keyGroups, LostHistory lost) {
    OutputId id = OutputId.decode(reader.readVarInt());
    String name = reader.readString();
    OutputProgress output;
    if (reader.getVersion() == 3) {
      Version version =
          new Version(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarInt(),
              catalog.findView(id.encode()),
              List.of(),
              List.of());
      output = new OutputProgress(id, name, version, reader.readVarLong());
    } else {
      int versionCount = reader.readCount();
      output =
          new OutputProgress(id, name, Version.readFrom(reader, catalog), reader.readVarLong());
      for (int index = 1; index < versionCount; index++) {
        Version version = Version.readFrom(reader, catalog);
        output.versions.put(reader.readVarLong(), version);
      }
    }
    output.nextWindowStart = reader.readVarLong();
    output.setLostHistory(lost);
    if (reader.getVersion() > 8 && reader.readBoolean()) {
      output.stateLog = new StateLog(output, keyGroups);
      output.stateLog.restore(reader);
    }
    output.findTableLog().ifPresent(log -> log.restore(reader));
    output.findCollectedLog().ifPresent(log -> log.restore(reader));
    output.findEventSteps().ifPresent(steps -> steps.restore(reader));
    if (reader.getVersion() > 8) {
      output.innerRole = reader.readOptional(InnerRole::readFrom).orElse(null);
      output.derivedInput = reader.readBoolean() ? new DerivedInput(output) : null;
      output.findDerivedInput().ifPresent(input -> input.restore(reader));
    }
    for (int count = reader.getVersion() == 3 ? 0 : reader.readCount(); count > 0; count--) {
      long startMillis = reader.readVarLong();
      int keyGroupCount =
          reader.getVersion() > 8 ? reader.readVarInt() : keyGroups.partitionCount();
      output
          .getOrCreateWindow(startMillis, new KeyGroups(keyGroups.partitionCount(), keyGroupCount))
          .restore(reader);
    }
    return output;
  }

  /** Writes all but the slices of the pending windows. */
  public void writeTo(WireWriter writer) {
    writer.writeVarInt(id.encode()).writeString(name).writeVarInt(versions.size());
    versions.forEach(
        (startMillis, version) -> {
          version.writeTo(writer);
          writer.writeVarLong(startMillis);
        });
    writer.writeVarLong(nextWindowStart).writeOptional(findStateLog(), StateLog::writeTo);
    findTableLog().ifPresent(log -> log.writeTo(writer));
    findCollectedLog().ifPresent(log -> log.writeTo(writer));
    findEventSteps().ifPresent(steps -> steps.writeTo(writer));
    writer
        .writeOptional(findInnerRole(), InnerRole::writeTo)
        .writeOptional(findDerivedInput(), DerivedInput::writeTo);
    writer.writeList(
        pendingWindows.values(),
        (window, output) ->
            window.writeTo(
                output
                    .writeVarLong(window.startMillis())
                    .writeVarInt(window.getKeyGroups().count())));
  }
}
