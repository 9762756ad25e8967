package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.BlocklistChanges;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.TableChanges;
import java.util.List;

/** A row for each purchase of a blocked viewer. */
record BlockedPurchasesOracle(JoinedTables tables) implements ViewOracle {
  @Override
  public List<Row> addSecond(long secondEnd, List<Event> events) {
    return events.stream()
        .filter(event -> event.type() == Event.Type.PURCHASE)
        .map(
            event ->
                new Row(
                    event.id(),
                    event.viewerId(),
                    event.amountCents(),
                    tables.getRevision(BlocklistChanges.TABLE_NAME, event.viewerId())))
        .filter(row -> row.third() != TableChanges.DELETED)
        .toList();
  }
}
