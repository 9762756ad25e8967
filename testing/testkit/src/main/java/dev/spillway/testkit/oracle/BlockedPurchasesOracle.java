package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.BlocklistChanges;
import dev.spillway.testkit.workload.TableChanges;
import java.util.List;

/** A row for each purchase of a blocked viewer. */
record BlockedPurchasesOracle(JoinedTables tables) implements ViewOracle {
  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    return events.purchases.stream()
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
