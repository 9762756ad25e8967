package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides when the changed definitions of a new catalog take effect.
 *
 * <p>A view switches at the first time that lies after its windows with input and after every slice
 * of its tables, and that is a boundary of both its old and its new windows. A version that is
 * scheduled to start before that time still does. A view refers to columns by index, so a table
 * whose columns are not merely extended switches together with all of its views. A later change of
 * a view waits for that switch only if it reads a column that is not in effect yet, or if the
 * switch would lie inside one of its windows.
 */
public final class CatalogSwitch {
  private static final Duration MAX_PERIOD = Duration.ofDays(1);

  private final Map<Integer, TableInput> tables;
  private final Map<Integer, OutputProgress> views;
  private final InnerViewTable innerViews;
  private final Catalog current;
  private final Catalog next;
  private final ClusterSettings settings;
  private final long nowMillis;

  /** Up to version 4, a change cancelled every scheduled version and ignored dropped tables. */
  private final int entryVersion;

  private final List<JointSwitch> jointSwitches = new ArrayList<>();

  private final List<ViewChange> separateChanges = new ArrayList<>();

  /**
   * Tables whose columns change at one time, because a view reads several of them.
   *
   * @param tables their current definitions
   * @param changes those of all their views
   */
  private record JointSwitch(List<TableDefinition> tables, List<ViewChange> changes) {
    boolean containsAny(IntStream tableIds) {
      return tableIds.anyMatch(id -> tables.stream().anyMatch(table -> table.id() == id));
    }
  }

  private record ViewChange(
      OutputProgress output, ViewDefinition view, long earliestMillis, boolean isEarly) {
    /**
     * Returns the windows that must have a boundary at the switch: those of the version at {@code
     * timeMillis}, and the new ones unless they have running state, which can begin inside a step.
     */
    Stream<Window> streamWindows(long timeMillis) {
      return Stream.concat(
          output.getVersion(timeMillis).view().stream().map(ViewDefinition::window),
          view.listMembers().stream()
              .map(ViewDefinition::window)
              .filter(window -> !window.hasRunningState() && !window.isInherited()));
    }
  }

  public CatalogSwitch(
      Catalog current,
      Catalog next,
      Map<Integer, TableInput> tables,
      Map<Integer, OutputProgress> views,
      InnerViewTable innerViews,
      ClusterSettings settings,
      long nowMillis,
      int entryVersion) {
    this.entryVersion = entryVersion;
    this.tables = tables;
    this.views = views;
    this.innerViews = innerViews;
    this.current = current;
    this.next = next;
    this.settings = settings;
    this.nowMillis = nowMillis;
    for (TableDefinition table : current.tables()) {
      if (next.findTable(table.id()).filter(other -> !other.extendsColumnsOf(table)).isPresent()) {
        jointSwitches.add(new JointSwitch(List.of(table), new ArrayList<>()));
      }
    }
    if (entryVersion < 10) {
      mergeSwitches(_ -> true);
    }
    for (ViewDefinition view : next.views()) {
      OutputProgress output = views.get(view.id());
      if (output != null) {
        mergeSwitches(joint -> joint.containsAny(streamTableIds(output, view)));
      }
    }
    for (ViewDefinition view : next.views()) {
      OutputProgress output = views.get(view.id());
      if (output == null) {
        continue;
      }
      JointSwitch joint =
          jointSwitches.stream()
              .filter(candidate -> candidate.containsAny(streamTableIds(output, view)))
              .findFirst()
              .orElse(null);
      if (joint != null) {
        joint.changes.add(createChange(output, view, getEarliestJointSwitch(joint), false));
      } else if (!output.getLatestVersion().getValue().view().equals(Optional.of(view))) {
        separateChanges.add(
            createChange(
                output,
                view,
                getStatementStart(output, view),
                !hasInnerViews(output, view) && canStartEarly(view)));
      }
    }
  }

  private void mergeSwitches(Predicate<JointSwitch> isSelected) {
    List<JointSwitch> selected = jointSwitches.stream().filter(isSelected).toList();
    if (selected.size() > 1) {
      jointSwitches.removeIf(isSelected);
      jointSwitches.add(
          new JointSwitch(
              selected.stream().flatMap(joint -> joint.tables.stream()).toList(),
              new ArrayList<>()));
    }
  }

  /** Returns the tables that {@code view} and the unfinished versions of its output read. */
  private IntStream streamTableIds(OutputProgress output, ViewDefinition view) {
    return IntStream.concat(
        view.listScans().stream().mapToInt(ViewDefinition::tableId),
        innerViews.listFamily(output).stream()
            .flatMap(member -> member.getVersions().stream())
            .mapToInt(OutputVersion::tableId));
  }

  /** Returns why the change is refused. */
  public Optional<String> findRefusalReason() {
    return findDroppedJoin().or(this::findMissingBoundary);
  }

  /** The unpublished windows of a replaced view still have the joins of its earlier version. */
  private Optional<String> findDroppedJoin() {
    return current.tables().stream()
        .filter(table -> table.isKeyed() && next.findTable(table.id()).isEmpty())
        .flatMap(
            table ->
                next.views().stream()
                    .filter(
                        view ->
                            Stream.ofNullable(views.get(view.id()))
                                .flatMap(output -> innerViews.listFamily(output).stream())
                                .anyMatch(output -> output.joinsTable(id -> id == table.id())))
                    .map(
                        view ->
                            "unpublished windows of view %s join table %s; replace the view first, and drop the table once that has taken effect"
                                .formatted(view.name(), table.name())))
        .findFirst();
  }

  private Optional<String> findMissingBoundary() {
    return Stream.concat(
            jointSwitches.stream().map(JointSwitch::changes).filter(changes -> !changes.isEmpty()),
            separateChanges.stream().map(List::of))
        .filter(changes -> findSwitchMillis(changes).isEmpty())
        .findFirst()
        .map(
            changes ->
                ("the old and new windows of %s, of %s ms, share a boundary less than once a day;"
                        + " change to a length that divides both first, or drop and create in"
                        + " separate scripts")
                    .formatted(
                        changes.stream().map(change -> change.view.name()).toList(),
                        streamWindows(changes, Long.MAX_VALUE)
                            .map(Window::stepMillis)
                            .distinct()
                            .toList()));
  }

  public void apply() {
    if (entryVersion > 6) {
      current.tables().forEach(this::retainColumnsOfOpenWindows);
    }
    for (ViewChange change : separateChanges) {
      switchTogether(List.of(change));
    }
    for (JointSwitch joint : jointSwitches) {
      long switchMillis =
          joint.changes.isEmpty() ? getEarliestJointSwitch(joint) : switchTogether(joint.changes);
      for (TableDefinition table : joint.tables) {
        Objects.requireNonNull(tables.get(table.id())).retainDefinition(table, switchMillis);
      }
    }
  }

  /** Added columns take effect at once, except in the windows that have input. */
  private void retainColumnsOfOpenWindows(TableDefinition table) {
    TableInput input = Objects.requireNonNull(tables.get(table.id()));
    long lastInputMillis = input.getLastSliceEnd() - 1;
    int columnCount = table.columns().size();
    boolean isExtended =
        next.findTable(table.id())
            .filter(other -> other.columns().size() > columnCount && other.extendsColumnsOf(table))
            .isPresent();
    if (isExtended && input.findReplacedDefinition(lastInputMillis).isEmpty()) {
      for (OutputProgress output : views.values()) {
        if (output.takesInput(table.id(), lastInputMillis)) {
          input
              .getViewColumns()
              .retainColumns(
                  output.getId().definitionId(), output.getWindowEnd(lastInputMillis), columnCount);
        }
      }
    }
  }

  /**
   * Returns the acknowledged start of the statement of {@code view}, if it is only compiled again,
   * and otherwise 0. A replaced function applies to all consecutive versions with that statement.
   */
  private long getStatementStart(OutputProgress output, ViewDefinition view) {
    long startMillis = 0;
    for (long versionMillis : output.streamSwitchTimes().toList().reversed()) {
      ViewDefinition scheduled = output.getVersion(versionMillis).view().orElseThrow();
      if (entryVersion < 8
          || !scheduled.sql().equals(view.sql())
          || !scheduled.window().equals(view.window())
          || scheduled.tableId() != view.tableId()) {
        break;
      }
      startMillis = versionMillis;
      if (scheduled.listFunctions().toList().equals(view.listFunctions().toList())) {
        break;
      }
    }
    return startMillis;
  }

  private static boolean hasInnerViews(OutputProgress output, ViewDefinition view) {
    return view.isDerived() || output.getVersions().stream().anyMatch(OutputVersion::isDerived);
  }

  private boolean canStartEarly(ViewDefinition view) {
    TableInput input = tables.get(view.tableId());
    return input != null
        && input.canStartEarly(
            view, next.findTable(view.tableId()).orElseThrow(), nowMillis, entryVersion);
  }

  private void updateEarlyVersions(ViewChange change, long switchMillis) {
    ViewDefinition view = change.view;
    tables
        .values()
        .forEach(input -> input.getViewColumns().endEarlyVersions(view.id(), switchMillis));
    TableInput input = tables.get(view.tableId());
    if (input != null && change.isEarly && switchMillis < input.getColumnSwitchMillis()) {
      input
          .getViewColumns()
          .addEarlyVersion(
              view,
              next.findTable(view.tableId()).orElseThrow(),
              switchMillis,
              input.getColumnSwitchMillis());
    }
  }

  /** Returns the time of the switch. */
  private long switchTogether(List<ViewChange> changes) {
    long switchMillis = findSwitchMillis(changes).orElseThrow();
    for (ViewChange change : changes) {
      OutputProgress output = change.output;
      Map<Integer, Long> keptStarts = findKeptStarts(change.view, switchMillis);
      updateEarlyVersions(change, switchMillis);
      if (hasInnerViews(output, change.view)) {
        innerViews.switchFamily(change.view, switchMillis, settings, entryVersion, keptStarts);
      } else if (entryVersion > 4) {
        output.switchVersion(
            switchMillis,
            switchMillis,
            output
                .getVersion(switchMillis - 1)
                .createSuccessor(change.view, settings, entryVersion)
                .withStateStart(getStateStart(output, change.view, switchMillis, keptStarts)));
      } else {
        output.switchVersion(
            change.earliestMillis, switchMillis, OutputVersion.forView(change.view, settings));
      }
    }
    return switchMillis;
  }

  /** Returns the start of each state that the new version continues, by the member's id. */
  private Map<Integer, Long> findKeptStarts(ViewDefinition view, long switchMillis) {
    if (view.listMembers().stream().noneMatch(member -> member.window().hasRunningState())) {
      return Map.of();
    }
    return entryVersion > 9
        ? new StateContinuity(current, next, tables, views)
            .findStartsByArrivalTime(view, switchMillis)
        : new Level1Switch(current, next, tables, views)
            .findStartsByArrivalTime(view, switchMillis);
  }

  /** Running state begins again at the switch, unless the new version can continue it. */
  private static long getStateStart(
      OutputProgress output,
      ViewDefinition view,
      long switchMillis,
      Map<Integer, Long> keptStarts) {
    Long keptMillis = keptStarts.get(view.id());
    if (keptMillis != null) {
      return keptMillis;
    }
    output.findStateLog().ifPresent(log -> log.cancelCopy(switchMillis));
    return view.window().hasRunningState() ? switchMillis : 0;
  }

  /** Searches the intervals between the starts of scheduled versions, in time order. */
  private OptionalLong findSwitchMillis(List<ViewChange> changes) {
    long startMillis = changes.stream().mapToLong(ViewChange::earliestMillis).max().orElseThrow();
    while (startMillis != Long.MAX_VALUE) {
      long endMillis = Long.MAX_VALUE;
      if (entryVersion > 4) {
        for (ViewChange change : changes) {
          endMillis = Math.min(endMillis, change.output.getVersionEnd(startMillis));
        }
      }
      OptionalLong switchMillis =
          findCommonBoundary(streamWindows(changes, startMillis).toList(), startMillis);
      if (switchMillis.isPresent() && switchMillis.getAsLong() <= endMillis) {
        return switchMillis;
      }
      startMillis = endMillis;
    }
    return OptionalLong.empty();
  }

  private long getEarliestJointSwitch(JointSwitch joint) {
    return joint.tables.stream().mapToLong(table -> getEarliestSwitch(table.id())).max().orElse(0);
  }

  private ViewChange createChange(
      OutputProgress output, ViewDefinition view, long minMillis, boolean isEarly) {
    IntToLongFunction getEarliest = isEarly ? this::getLastSliceEnd : this::getEarliestSwitch;
    long earliestMillis = streamTableIds(output, view).mapToLong(getEarliest).max().orElseThrow();
    for (OutputProgress member : innerViews.listFamily(output)) {
      earliestMillis = Math.max(earliestMillis, getFirstFreeMillis(member));
    }
    if (hasInnerViews(output, view)) {
      // No inner view that a scheduled version has started or ended then needs to be undone.
      earliestMillis = Math.max(earliestMillis, output.getLatestVersion().getKey());
    }
    return new ViewChange(output, view, Math.max(earliestMillis, minMillis), isEarly);
  }

  /** Returns the start of the first window that has not ended, after all that have input. */
  private long getFirstFreeMillis(OutputProgress output) {
    long startMillis = Math.max(output.getNextWindowStart(), output.getWindowStart(nowMillis));
    return entryVersion > 4 && !output.getPendingWindows().isEmpty()
        ? Math.max(startMillis, output.getPendingWindows().lastEntry().getValue().endMillis())
        : startMillis;
  }

  private long getLastSliceEnd(int tableId) {
    TableInput table = tables.get(tableId);
    return table == null ? 0 : table.getLastSliceEnd();
  }

  private long getEarliestSwitch(int tableId) {
    TableInput table = tables.get(tableId);
    return table == null ? 0 : table.getEarliestSwitchMillis();
  }

  private Stream<Window> streamWindows(List<ViewChange> changes, long timeMillis) {
    return changes.stream()
        .flatMap(
            change -> change.streamWindows(entryVersion > 4 ? timeMillis : change.earliestMillis));
  }

  /**
   * Returns the first time from {@code startMillis} at which a step of each of {@code windows}
   * ends. There is none if such times are rarer than both once a day and the longest step.
   */
  private static OptionalLong findCommonBoundary(List<Window> windows, long startMillis) {
    long maxPeriod =
        windows.stream().mapToLong(Window::stepMillis).reduce(MAX_PERIOD.toMillis(), Math::max);
    long timeMillis = startMillis;
    long period = 1;
    for (Window window : windows) {
      // The boundaries of the windows so far are timeMillis plus the multiples of period.
      BigInteger step = BigInteger.valueOf(window.stepMillis());
      long divisor = step.gcd(BigInteger.valueOf(period)).longValue();
      long distance = window.getStepEnd(timeMillis - 1) - timeMillis;
      long factor = window.stepMillis() / divisor;
      if (distance % divisor != 0 || factor > maxPeriod / period) {
        return OptionalLong.empty();
      }
      long inverse =
          BigInteger.valueOf(period / divisor).modInverse(BigInteger.valueOf(factor)).longValue();
      timeMillis += distance / divisor * inverse % factor * period;
      period *= factor;
    }
    return OptionalLong.of(timeMillis);
  }
}
