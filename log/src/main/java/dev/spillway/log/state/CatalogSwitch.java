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
import java.util.stream.Stream;

/**
 * Decides when the changed definitions of a new catalog take effect.
 *
 * <p>A view switches at the first time that no existing slice has passed and that is a boundary of
 * both its old and its new windows. A view refers to columns by index, so a table whose columns are
 * not merely extended switches together with all of its views.
 */
final class CatalogSwitch {
  private static final Duration MAX_PERIOD = Duration.ofDays(1);

  private final Map<Integer, TableInput> tables;
  private final ClusterSettings settings;
  private final long nowMillis;

  /** The current definitions of the tables whose columns change. */
  private final List<TableDefinition> redefinedTables = new ArrayList<>();

  /** The changes of the views that read one of {@link #redefinedTables}. */
  private final List<ViewChange> jointChanges = new ArrayList<>();

  private final List<ViewChange> separateChanges = new ArrayList<>();

  /** The version at {@code earliestMillis} is the last one that stays. */
  private record ViewChange(OutputState output, ViewDefinition view, long earliestMillis) {
    Stream<Long> getWindowLengths() {
      return Stream.of(output.getVersion(earliestMillis).windowMillis(), view.windowMillis());
    }
  }

  CatalogSwitch(
      Catalog current,
      Catalog next,
      Map<Integer, TableInput> tables,
      Map<Integer, OutputState> outputs,
      ClusterSettings settings,
      long nowMillis) {
    this.tables = tables;
    this.settings = settings;
    this.nowMillis = nowMillis;
    for (TableDefinition table : current.tables()) {
      if (next.findTable(table.id()).filter(other -> !other.extendsColumnsOf(table)).isPresent()) {
        redefinedTables.add(table);
      }
    }
    for (ViewDefinition view : next.views()) {
      OutputState output = outputs.get(view.id());
      if (output == null) {
        continue;
      }
      if (redefinedTables.stream()
          .anyMatch(table -> table.id() == view.tableId() || output.readsTable(table.id()))) {
        jointChanges.add(createChange(output, view));
      } else if (!output.getLatestVersion().getValue().view().equals(Optional.of(view))) {
        separateChanges.add(createChange(output, view));
      }
    }
  }

  /** Returns why the change is refused. */
  Optional<String> findRefusalReason() {
    return Stream.concat(Stream.of(jointChanges), separateChanges.stream().map(List::of))
        .filter(
            changes ->
                computePeriod(changes).compareTo(BigInteger.valueOf(MAX_PERIOD.toMillis())) > 0)
        .findFirst()
        .map(
            changes ->
                ("the old and new windows of %s, of %s ms, share a boundary less than once a day;"
                        + " change to a length that divides both first, or drop and create in"
                        + " separate scripts")
                    .formatted(
                        changes.stream().map(change -> change.view.name()).toList(),
                        changes.stream()
                            .flatMap(ViewChange::getWindowLengths)
                            .distinct()
                            .toList()));
  }

  void apply() {
    for (ViewChange change : separateChanges) {
      switchTogether(List.of(change), change.earliestMillis);
    }
    long earliestMillis = 0;
    for (TableDefinition table : redefinedTables) {
      earliestMillis = Math.max(earliestMillis, getEarliestSwitch(table.id()));
    }
    for (ViewChange change : jointChanges) {
      earliestMillis = Math.max(earliestMillis, change.earliestMillis);
    }
    long switchMillis = switchTogether(jointChanges, earliestMillis);
    for (TableDefinition table : redefinedTables) {
      Objects.requireNonNull(tables.get(table.id())).retainDefinition(table, switchMillis);
    }
  }

  /** Returns the time of the switch. */
  private long switchTogether(List<ViewChange> changes, long earliestMillis) {
    long periodMillis = computePeriod(changes).longValueExact();
    long switchMillis = Math.ceilDiv(earliestMillis, periodMillis) * periodMillis;
    for (ViewChange change : changes) {
      change.output.switchVersion(
          change.earliestMillis, switchMillis, OutputState.Version.forView(change.view, settings));
    }
    return switchMillis;
  }

  private ViewChange createChange(OutputState output, ViewDefinition view) {
    long earliestMillis = Math.max(output.getNextWindowStart(), output.getWindowStart(nowMillis));
    earliestMillis = Math.max(earliestMillis, getEarliestSwitch(view.tableId()));
    for (OutputState.Version version : output.getVersions()) {
      earliestMillis = Math.max(earliestMillis, getEarliestSwitch(version.tableId()));
    }
    return new ViewChange(output, view, earliestMillis);
  }

  private long getEarliestSwitch(int tableId) {
    TableInput table = tables.get(tableId);
    return table == null ? 0 : table.getEarliestSwitchMillis();
  }

  /** Returns the least common multiple of the window lengths. */
  private static BigInteger computePeriod(List<ViewChange> changes) {
    return changes.stream()
        .flatMap(ViewChange::getWindowLengths)
        .map(BigInteger::valueOf)
        .reduce(BigInteger.ONE, (left, right) -> left.multiply(right).divide(left.gcd(right)));
  }
}
