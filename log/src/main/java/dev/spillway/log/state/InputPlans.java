package dev.spillway.log.state;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Finds the plans that can compute input which has not committed yet. */
public final class InputPlans {
  private InputPlans() {}

  /**
   * Returns the plan of a table's open slice, and those of all later slices under the current
   * catalog. Replaced and dropped views are in them for as long as they take input. A plan is
   * omitted if another one contains it.
   */
  public static List<TablePlan> listPlans(SequencerState state, int tableId) {
    WindowTable windows = state.getWindows();
    TableInput input = windows.findTable(tableId);
    if (input == null) {
      return List.of();
    }
    List<TablePlan> plans = new ArrayList<>();
    Slice openSlice = input.findOpenSlice();
    if (openSlice != null) {
      plans.add(openSlice.plan());
    }
    long firstMillis = Math.max(state.getTimeMillis(), input.getLastSliceEnd());
    NavigableSet<Long> times = new TreeSet<>(List.of(firstMillis));
    windows.streamSwitchTimes(tableId).forEach(times::add);
    input.getViewColumns().streamEndTimes().forEach(times::add);
    for (long timeMillis : times.tailSet(firstMillis)) {
      TablePlan plan =
          windows.createSlice(tableId, input, state.getCatalog(), timeMillis, false).plan();
      if (plans.stream().noneMatch(other -> containsPlan(other, plan))) {
        plans.removeIf(other -> containsPlan(plan, other));
        plans.add(plan);
      }
    }
    return plans;
  }

  /**
   * Returns whether input that was admitted under {@code catalogVersion} would meet a plan that its
   * admission did not know.
   */
  public static boolean hasChanged(SequencerState state, int tableId, long catalogVersion) {
    TableInput input = state.getWindows().findTable(tableId);
    return input != null && input.getPlanVersion() > catalogVersion;
  }

  /** Notes the tables whose plan has more than it had in {@code previous}. */
  static void recordChanges(SequencerState state, Catalog previous) {
    for (TableDefinition table : state.getCatalog().tables()) {
      TablePlan plan = state.getCatalog().getTablePlan(table);
      if (previous
          .findTable(table.id())
          .filter(old -> containsPlan(previous.getTablePlan(old), plan))
          .isEmpty()) {
        Objects.requireNonNull(state.getWindows().findTable(table.id()))
            .setPlanVersion(state.getCatalogVersion());
      }
    }
  }

  private static boolean containsPlan(TablePlan whole, TablePlan part) {
    return whole.table().extendsColumnsOf(part.table())
        && whole.earlierColumns().equals(part.earlierColumns())
        && whole.views().containsAll(part.views());
  }
}
