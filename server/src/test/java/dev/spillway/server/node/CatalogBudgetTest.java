package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.sql.SqlException;
import dev.spillway.sql.SqlPlanner;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
  private final CatalogBudget budget = new CatalogBudget(768L << 20);

  @Test
  void refusesOnlyGrowthPastAThirdOfTheHeap() {
    budget.checkChange(Catalog.EMPTY, createCatalog(1_000, 200));
    budget.checkChange(createCatalog(201, 4_096), createCatalog(200, 4_096));

    assertThatThrownBy(() -> budget.checkChange(Catalog.EMPTY, createCatalog(200, 4_096)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("may use 256 MiB");
  }

  private Catalog createCatalog(int tableCount, int columnCount) {
    String sql =
        IntStream.range(0, columnCount)
            .mapToObj("attribute_%d BIGINT"::formatted)
            .collect(Collectors.joining(", ", "CREATE TABLE t (", ")"));
    TableDefinition table =
        new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, sql).tables().getFirst();
    List<TableDefinition> tables =
        IntStream.rangeClosed(1, tableCount).mapToObj(id -> table.withIdentity(id, sql)).toList();
    return new Catalog(tableCount + 1, tables, List.of(), List.of());
  }
}
