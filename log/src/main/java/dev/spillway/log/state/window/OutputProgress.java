package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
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

/**
 * The window progress of one view, of a keyed table's changes, or of a table's dead letters.
 *
 * <p>The invariant is that each window before {@link #getNextWindowStart} is published, and none
 * after it. A later window has a {@link PendingWindow} only if it has input or running state. Its
 * bounds follow from the {@link OutputVersion} at its start, so they are known without one.
 *
 * <p>For example, a view of 1 s is replaced by one of 5 s at 12:00:02. It then has two versions, of
 * which the second starts at 12:00:05. The first is removed once 12:00:04 is published.
 */
public final class OutputProgress {
  static final int MAX_STEPS_AHEAD = 16;

  private final OutputId id;
  private final String name;

  /**
   * The versions of the unpublished windows, by start time. Each start is a window boundary of its
   * own version and of the previous one.
   */
  private final NavigableMap<Long, OutputVersion> versions = new TreeMap<>();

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

  public OutputProgress(OutputId id, String name, OutputVersion version, long firstWindowStart) {
    this.id = id;
    this.name = name;
    versions.put(firstWindowStart, version);
    nextWindowStart = firstWindowStart;
    tableLog = version.view().filter(RowView::isRowView).isPresent() ? new TableLog(this) : null;
    collectedLog =
        version.view().filter(Collector::isCollector).isPresent() ? new CollectedLog(this) : null;
    isByArrivalTime = version.view().filter(ViewDefinition::isByEventTime).isEmpty();
    derivedInput = version.isDerived() ? new DerivedInput(this) : null;
    eventSteps = version.isByEventTime() ? new EventSteps(this, firstWindowStart != 0) : null;
  }

  /** Returns an output whose first window starts at or after {@code earliestMillis}. */
  public static OutputProgress create(
      OutputId id, String name, OutputVersion version, long earliestMillis, long nowMillis) {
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

  /**
   * Returns whether the step at {@code startMillis} lies in a span of input that was given up. Only
   * the first and the last step of such a span have an interval.
   */
  public boolean isInputSkipped(long startMillis) {
    return eventSteps != null
        ? eventSteps.isLost(startMillis, getWindowEnd(startMillis))
        : derivedInput != null && derivedInput.isSkipped(startMillis);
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
    if (stateLog == null && versions.values().stream().anyMatch(OutputVersion::hasRunningState)) {
      stateLog = new StateLog(this, keyGroups);
    }
  }

  /** Returns the starts of the windows from {@code timeMillis}, if they have running state. */
  Optional<WindowStarts> findWindowStarts(long timeMillis) {
    OutputVersion version = getVersion(timeMillis);
    if (stateLog == null || !version.hasRunningState()) {
      return Optional.empty();
    }
    Window window = version.view().orElseThrow().window();
    // A restart would discard the totals of an updating view for good, so they continue.
    long restartMillis =
        Math.max(
            window.isUnbounded() ? 0 : lostHistory.findPreviousEnd(timeMillis),
            stateLog.getRestartBefore(getWindowEnd(timeMillis)));
    return Optional.of(
        new WindowStarts(
            window.withEventTime(Optional.empty()),
            Math.max(stateLog.getOriginMillis(version.stateStartMillis()), restartMillis)));
  }

  /**
   * Creates the intervals of the next closed steps that have no input, but whose windows have. They
   * are computed ahead of their publication, so that each does not wait for the previous commit.
   *
   * @param skipsIdleRuns whether a run of such steps of an updating view needs no intervals
   */
  public void createStepsWithoutInput(long clockMillis, boolean skipsIdleRuns) {
    long startMillis = nextWindowStart;
    for (int count = 0; stateLog != null && count < MAX_STEPS_AHEAD; count++) {
      Step step = stateLog.findStepFrom(startMillis).orElse(null);
      if (step == null
          || step.endMillis() > clockMillis
          || (skipsIdleRuns && startsIdleRun(step, clockMillis))) {
        return;
      }
      if (!pendingWindows.containsKey(step.startMillis()) && stateLog.hasEarlierInput(step)) {
        getOrCreateWindow(step.startMillis(), stateLog.getHolders().getPlacement().keyGroups());
      }
      startMillis = step.endMillis();
    }
  }

  /**
   * Returns whether more steps than are computed ahead follow from {@code step}, all without input.
   * Those of an updating view have no rows, so they are published together, as after an outage.
   */
  private boolean startsIdleRun(Step step, long clockMillis) {
    Window window = step.view().window();
    long inputMillis =
        Objects.requireNonNullElse(pendingWindows.ceilingKey(step.startMillis()), Long.MAX_VALUE);
    return window.isUnbounded()
        && step.view().topK().isEmpty()
        && Math.min(clockMillis, inputMillis) - step.startMillis()
            > MAX_STEPS_AHEAD * window.stepMillis();
  }

  public OutputId getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  /** Returns the version at {@code timeMillis}; for an earlier time than any, the first. */
  public OutputVersion getVersion(long timeMillis) {
    return Objects.requireNonNullElse(versions.floorEntry(timeMillis), versions.firstEntry())
        .getValue();
  }

  /** Returns the version whose running state one that starts at {@code switchMillis} could keep. */
  public OutputVersion getVersionBefore(long switchMillis) {
    // The log of the first unpublished step has only what that step's present version needs.
    return getVersion(switchMillis > nextWindowStart ? switchMillis - 1 : switchMillis);
  }

  public Stream<Long> streamSwitchTimes() {
    return versions.keySet().stream();
  }

  public Collection<OutputVersion> getVersions() {
    return versions.values();
  }

  /** Returns the version that is in the catalog, and its start time. */
  public Map.Entry<Long, OutputVersion> getLatestVersion() {
    return versions.lastEntry();
  }

  /** Returns the start of the latest version, if its running state has no earlier input. */
  public Optional<Long> findStateRestart() {
    long startMillis = getLatestVersion().getKey();
    return findStateLog()
        .filter(log -> startMillis > 0 && !log.isCopied(startMillis))
        .map(_ -> getLatestVersion().getValue().stateStartMillis())
        .filter(millis -> millis == startMillis);
  }

  /** Returns whether a version reads the table, now or after a switch. */
  public boolean readsTable(int tableId) {
    return versions.values().stream().anyMatch(version -> version.tableId() == tableId);
  }

  /** Returns whether a version joins a keyed table whose id is selected. */
  public boolean joinsTable(IntPredicate isSelected) {
    if (joinedIdsByView.size() > versions.size()) {
      joinedIdsByView.clear();
    }
    for (OutputVersion version : versions.values()) {
      if (version.view().isPresent()) {
        for (int tableId :
            joinedIdsByView.computeIfAbsent(version.view().get(), OutputProgress::listJoinedIds)) {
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
        .flatMap(version -> version.view().stream())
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
        && getVersion(timeMillis).tableId() == tableId;
  }

  /**
   * Schedules {@code version} from {@code startMillis}, and cancels the versions that would have
   * started after {@code earliestMillis}.
   */
  public void switchVersion(long earliestMillis, long startMillis, OutputVersion version) {
    versions.tailMap(earliestMillis, false).clear();
    versions.put(startMillis, version);
    if (derivedInput == null && version.isDerived()) {
      derivedInput = new DerivedInput(this);
    }
  }

  /** Gives the one window at {@code startMillis} another version of the same length. */
  public void insertVersion(long startMillis, OutputVersion version) {
    versions.putIfAbsent(startMillis + version.windowMillis(), getVersion(startMillis));
    versions.put(startMillis, version);
  }

  /** Applies {@code rebinder} to each version of a view, and returns whether one has changed. */
  public boolean rebindVersions(FunctionRebinder rebinder) {
    List<OutputVersion> previous = List.copyOf(versions.values());
    mapViews(rebinder::rebindView);
    return !previous.equals(List.copyOf(versions.values()));
  }

  void mapViews(UnaryOperator<ViewDefinition> mapper) {
    versions.replaceAll(
        (_, version) -> version.withView(mapper.apply(version.view().orElseThrow())));
  }

  /**
   * Lets the latest version, and a state that begins with it, begin later, at {@code startMillis}.
   */
  public void postponeLatestVersion(long startMillis) {
    Map.Entry<Long, OutputVersion> entry = Objects.requireNonNull(versions.pollLastEntry());
    OutputVersion latest = entry.getValue();
    boolean continuesState = latest.stateStartMillis() < entry.getKey();
    nextWindowStart = versions.isEmpty() ? startMillis : nextWindowStart;
    versions.put(startMillis, continuesState ? latest : latest.withStateStart(startMillis));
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
    if (windowMillis != getVersion(nextWindowStart).windowMillis()) {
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
    OutputVersion version = getVersion(timeMillis);
    long startMillis =
        Math.max(version.alignStart(timeMillis), lostHistory.findPreviousEnd(timeMillis));
    // Running state can begin inside a step.
    return version.stateStartMillis() <= timeMillis
        ? Math.max(startMillis, version.stateStartMillis())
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
      OutputVersion version =
          new OutputVersion(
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
          new OutputProgress(
              id, name, OutputVersion.readFrom(reader, catalog), reader.readVarLong());
      for (int index = 1; index < versionCount; index++) {
        OutputVersion version = OutputVersion.readFrom(reader, catalog);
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
