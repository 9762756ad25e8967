package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Lookup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupJoinTest {
  private static final String PRODUCTS =
      "(id INT PRIMARY KEY NOT ENFORCED, title STRING, size ROW<w INT>, tags ARRAY<STRING>, twice AS id * 2, unit AS 1)";
  private static final Catalog CATALOG =
      Fixtures.applyScript(
          Fixtures.CATALOG,
          "CREATE TABLE products "
              + PRODUCTS
              + "; CREATE VIEW counts AS SELECT window_start, window_end, window_time, k, d, COUNT(*) AS n FROM $windows $group, window_time, k, d");
  private static final String JOIN =
      " FROM counts r LEFT JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON ";

  @Test
  void joinedColumnsMayBeNestedComputedAndLong() {
    String title = "x".repeat(100_000);
    Catalog catalog =
        deploy(
            "SELECT k, p.size.w, tags[1] AS tag, twice, unit, CHAR_LENGTH(REPLACE(title, 'x', 'y')) AS length_, REPLACE(title, 'x', 'y') AS title"
                + JOIN
                + "k = id");
    LocalTable products =
        new LocalTable(PRODUCTS)
            .write("{'id':1,'size':{'w':3},'tags':['a'],'title':'" + title + "'}");

    assertThat(
            new LocalPipeline(
                    catalog.getTablePlan(catalog.tables().getFirst()),
                    LocalPipeline.encode(List.of("{\"k\":1}", "{\"k\":2}")),
                    0)
                .addTable("products", products)
                .finishView(1)
                .rows())
        .map(row -> row.replace('"', '\''))
        .containsExactlyInAnyOrder(
            "{'k':1,'w':3,'tag':'a','twice':2,'unit':1,'length_':100000,'title':'"
                + title.replace('x', 'y')
                + "'}",
            "{'k':2,'w':null,'tag':null,'twice':null,'unit':null,'length_':null,'title':null}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT k $join k > id | has none for id
      SELECT k $join k = id OR n = id | has none for id
      SELECT k $join id = id + 1 | has none for id
      SELECT k $join d = id | a DOUBLE cannot name a row
      SELECT k $join title = id | has none for id
      SELECT k FROM counts r JOIN products p ON k = id | FOR SYSTEM_TIME AS OF window_time
      SELECT k FROM counts r RIGHT JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON k = id | expected [LEFT] JOIN
      SELECT k FROM counts r JOIN products FOR SYSTEM_TIME AS OF r.window_end AS p ON k = id | is AS OF window_time
      SELECT k FROM counts r JOIN events FOR SYSTEM_TIME AS OF r.window_time AS p ON k = id | is no table with a PRIMARY KEY
      SELECT k FROM events e JOIN products FOR SYSTEM_TIME AS OF e.arrival AS p ON k = id | a join before the aggregate
      """)
  void unsupportedJoinIsRefused(String query, String message) {
    assertThatThrownBy(() -> deploy(query.replace("$join", JOIN)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(message);
  }

  @Test
  void bothTablesMayChangeButTheJoinedOneCannotBeDropped() {
    Catalog catalog = deploy("SELECT k, title" + JOIN + "r.k = p.id");
    Catalog changed =
        Fixtures.applyScript(
            catalog,
            "ALTER TABLE products ADD note STRING;"
                + Fixtures.TABLE
                    .replace("CREATE", "CREATE OR REPLACE")
                    .replace("k INT,", "added INT, k INT,"));

    assertThat(Fixtures.PLANNER.explain(changed, "v"))
        .contains("products by [k], as of window_time", "products[k].title");
    assertThatThrownBy(() -> Fixtures.applyScript(changed, "DROP TABLE products"))
        .hasMessageContaining("products is used by v");
  }

  @ParameterizedTest
  @CsvSource({"10000, 8000", "10001, 9000", "10100, 9000", "11000, 9000"})
  void windowSeesTheChangesUntilOneSecondBeforeItsLastSecond(long endMillis, long versionMillis) {
    assertThat(Lookup.getVersionMillis(endMillis)).isEqualTo(versionMillis);
  }

  private static Catalog deploy(String query) {
    return Fixtures.applyScript(CATALOG, "CREATE VIEW v AS " + query);
  }
}
