package dev.spillway.log.state.catalog;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.EarlierColumns;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.CatalogChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes each plan of a snapshot's slices as its difference from the previous plan of its table,
 * or from the catalog. Each script can add a plan, and the plans share most of their views.
 */
public final class SlicePlanCodec {
  private SlicePlanCodec() {}

  public static void writePlans(List<TablePlan> plans, Catalog catalog, WireWriter writer) {
    Map<Integer, Catalog> basesByTableId = new HashMap<>();
    writer.writeList(
        plans,
        (plan, output) -> {
          int tableId = plan.table().id();
          Catalog next = new Catalog(0, List.of(plan.table()), plan.views(), List.of());
          CatalogChange.between(basesByTableId.getOrDefault(tableId, catalog), next)
              .writeTo(output.writeVarInt(tableId));
          output.writeList(plan.earlierColumns(), EarlierColumns::writeTo);
          addBase(basesByTableId, next);
        });
  }

  public static List<TablePlan> readPlans(Catalog catalog, WireReader reader) {
    if (reader.getVersion() <= 4) {
      return reader.readList(TablePlan::readFrom);
    }
    Map<Integer, Catalog> basesByTableId = new HashMap<>();
    return reader.readList(
        input -> {
          int tableId = input.readVarInt();
          Catalog next =
              CatalogChange.readFrom(input).applyTo(basesByTableId.getOrDefault(tableId, catalog));
          addBase(basesByTableId, next);
          return new TablePlan(
              next.tables().getFirst(),
              next.views(),
              input.getVersion() > 6 ? input.readList(EarlierColumns::readFrom) : List.of());
        });
  }

  /** A difference names a kept definition by its id, which a keyed table shares with its view. */
  private static void addBase(Map<Integer, Catalog> basesByTableId, Catalog plan) {
    TableDefinition table = plan.tables().getFirst();
    if (!table.isKeyed()) {
      basesByTableId.put(table.id(), plan);
    }
  }
}
