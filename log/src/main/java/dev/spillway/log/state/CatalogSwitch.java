package dev.spillway.log.state;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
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
final class CatalogSwitch {
  private static final Duration MAX_PERIOD = Duration.ofDays(1);

  private final Map<Integer, TableInput> tables;
  private final Map<Integer, OutputState> views;
  private final Catalog current;
  private final Catalog next;
  private final ClusterSettings settings;
  private final long nowMillis;

  /** Up to version 4, a change cancelled every scheduled version and ignored dropped tables. */
  private final int entryVersion;

  /** The current definitions of the tables whose columns change. */
  private final List<TableDefinition> redefinedTables = new ArrayList<>();

  /** The changes of the views that read one of {@link #redefinedTables}. */
  private final List<ViewChange> jointChanges = new ArrayList<>();

  private final List<ViewChange> separateChanges = new ArrayList<>();

  private record ViewChange(
      OutputState output, ViewDefinition view, long earliestMillis, boolean isEarly) {
    /** Returns the length of the version at {@code timeMillis}, and the new one. */
    Stream<Long> getWindowLengths(long timeMillis) {
      return Stream.of(output.getVersion(timeMillis).windowMillis(), view.windowMillis());
    }
  }

  CatalogSwitch(
      Catalog current,
      Catalog next,
      Map<Integer, TableInput> tables,
      Map<Integer, OutputState> views,
      ClusterSettings settings,
      long nowMillis,
      int entryVersion) {
    this.entryVersion = entryVersion;
    this.tables = tables;
    this.views = views;
    this.current = current;
    this.next = next;
    this.settings = settings;
    this.nowMillis = nowMillis;
    for (TableDefinition table : current.tables()) {
      if (next.findTable(table.id()).filter(other -> !other.extendsColumnsOf(table)).isPresent()) {
        redefinedTables.add(table);
      }
    }
    for (ViewDefinition view : next.views()) {
      OutputState output = views.get(view.id());
      if (output == null) {
        continue;
      }
      if (redefinedTables.stream()
          .anyMatch(table -> table.id() == view.tableId() || output.readsTable(table.id()))) {
        jointChanges.add(createChange(output, view, getEarliestJointSwitch(), false));
      } else if (!output.getLatestVersion().getValue().view().equals(Optional.of(view))) {
        separateChanges.add(
            createChange(output, view, getStatementStart(output, view), canStartEarly(view)));
      }
    }
  }

  /** Returns why the change is refused. */
  Optional<String> findRefusalReason() {
    return Stream.concat(Stream.of(jointChanges), separateChanges.stream().map(List::of))
        .filter(changes -> findSwitchMillis(changes).isEmpty())
        .findFirst()
        .map(
            changes ->
                ("the old and new windows of %s, of %s ms, share a boundary less than once a day;"
                        + " change to a length that divides both first, or drop and create in"
                        + " separate scripts")
                    .formatted(
                        changes.stream().map(change -> change.view.name()).toList(),
                        listWindowLengths(changes, Long.MAX_VALUE).distinct().toList()));
  }

  void apply() {
    if (entryVersion > 6) {
      current.tables().forEach(this::retainColumnsOfOpenWindows);
    }
    for (ViewChange change : separateChanges) {
      switchTogether(List.of(change));
    }
    long switchMillis = switchTogether(jointChanges);
    for (TableDefinition table : redefinedTables) {
      Objects.requireNonNull(tables.get(table.id())).retainDefinition(table, switchMillis);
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
      for (OutputState output : views.values()) {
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
  private long getStatementStart(OutputState output, ViewDefinition view) {
    long startMillis = 0;
    for (long versionMillis : output.streamSwitchTimes().toList().reversed()) {
      ViewDefinition scheduled = output.getVersion(versionMillis).view().orElseThrow();
      if (entryVersion < 8
          || !scheduled.sql().equals(view.sql())
          || scheduled.windowMillis() != view.windowMillis()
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
      OutputState output = change.output;
      updateEarlyVersions(change, switchMillis);
      if (entryVersion > 4) {
        output.switchVersion(
            switchMillis,
            switchMillis,
            output
                .getVersion(switchMillis - 1)
                .createSuccessor(change.view, settings, entryVersion));
      } else {
        output.switchVersion(
            change.earliestMillis,
            switchMillis,
            OutputState.Version.forView(change.view, settings));
      }
    }
    return switchMillis;
  }

  /** Searches the intervals between the starts of scheduled versions, in time order. */
  private OptionalLong findSwitchMillis(List<ViewChange> changes) {
    long startMillis =
        changes.stream()
            .mapToLong(ViewChange::earliestMillis)
            .max()
            .orElseGet(this::getEarliestJointSwitch);
    while (startMillis != Long.MAX_VALUE) {
      long endMillis = Long.MAX_VALUE;
      if (entryVersion > 4) {
        for (ViewChange change : changes) {
          endMillis = Math.min(endMillis, change.output.getVersionEnd(startMillis));
        }
      }
      BigInteger period = computePeriod(changes, startMillis);
      if (period.compareTo(BigInteger.valueOf(MAX_PERIOD.toMillis())) <= 0) {
        long switchMillis = Math.ceilDiv(startMillis, period.longValue()) * period.longValue();
        if (switchMillis <= endMillis) {
          return OptionalLong.of(switchMillis);
        }
      }
      startMillis = endMillis;
    }
    return OptionalLong.empty();
  }

  private long getEarliestJointSwitch() {
    return redefinedTables.stream()
        .mapToLong(table -> getEarliestSwitch(table.id()))
        .max()
        .orElse(0);
  }

  private ViewChange createChange(
      OutputState output, ViewDefinition view, long minMillis, boolean isEarly) {
    IntToLongFunction getEarliest = isEarly ? this::getLastSliceEnd : this::getEarliestSwitch;
    long earliestMillis =
        Math.max(getFirstFreeMillis(output), getEarliest.applyAsLong(view.tableId()));
    for (OutputState.Version version : output.getVersions()) {
      earliestMillis = Math.max(earliestMillis, getEarliest.applyAsLong(version.tableId()));
    }
    return new ViewChange(output, view, Math.max(earliestMillis, minMillis), isEarly);
  }

  /** Returns the start of the first window that has not ended, after all that have input. */
  private long getFirstFreeMillis(OutputState output) {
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

  private Stream<Long> listWindowLengths(List<ViewChange> changes, long timeMillis) {
    return changes.stream()
        .flatMap(
            change ->
                change.getWindowLengths(entryVersion > 4 ? timeMillis : change.earliestMillis));
  }

  /** Returns the least common multiple of the window lengths. */
  private BigInteger computePeriod(List<ViewChange> changes, long timeMillis) {
    return listWindowLengths(changes, timeMillis)
        .map(BigInteger::valueOf)
        .reduce(BigInteger.ONE, (left, right) -> left.multiply(right).divide(left.gcd(right)));
  }
}
