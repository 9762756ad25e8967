package dev.spillway.server.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
  private final CatalogBudget budget = new CatalogBudget(768L << 20, 2);

  public static final class Functions {
    private Functions() {}

    public static boolean parseFlag(String flag) {
      return Boolean.parseBoolean(flag);
    }
  }

  @Test
  void refusesOnlyGrowthPastAThirdOfTheHeap() {
    budget.checkChange(Catalog.EMPTY, createCatalog(1_000, 200));
    budget.checkChange(createCatalog(201, 4_096), createCatalog(200, 4_096));

    assertThatThrownBy(() -> budget.checkChange(Catalog.EMPTY, createCatalog(200, 4_096)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("may use 256 MiB");
  }

  @Test
  void refusesOnlyGrowthPastTheLimitOfUdfPools() {
    budget.checkChange(Catalog.EMPTY, createUdfCatalog(2));
    budget.checkChange(createUdfCatalog(4), createUdfCatalog(3));

    assertThatThrownBy(() -> budget.checkChange(createUdfCatalog(2), createUdfCatalog(3)))
        .isInstanceOf(SqlException.class)
        .hasMessageContainingAll("3 executor pools", "limits.max-udf-pools is 2");
  }

  private Catalog createUdfCatalog(int tableCount) {
    String tableSql =
        """
        CREATE TABLE t%1$d (flag STRING, arrival AS PROCTIME());
        CREATE VIEW v%1$d AS SELECT COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE t%1$d, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        WHERE parse_flag(flag) GROUP BY window_start, window_end;
        """;
    return new SqlPlanner(getClass().getClassLoader())
        .apply(
            Catalog.EMPTY,
            "CREATE FUNCTION parse_flag AS 'dev.spillway.server.catalog.CatalogBudgetTest$Functions.parseFlag';"
                + IntStream.range(0, tableCount)
                    .mapToObj(tableSql::formatted)
                    .collect(Collectors.joining()));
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
