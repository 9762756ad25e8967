package dev.spillway.log.state;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.catalog.TableInput;
import java.util.Objects;

/**
 * Repeats a decision of entries before version 9 when they are replayed. Their batches were
 * admitted under the plans of one catalog version, and refused if their table had gained a view
 * since.
 */
final class InputPlans {
  private InputPlans() {}

  /**
   * Returns whether input that was admitted under {@code catalogVersion} would meet a plan that its
   * admission did not know.
   */
  static boolean hasChanged(SequencerState state, int tableId, long catalogVersion) {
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
