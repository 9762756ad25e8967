package dev.spillway.server.http.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.SqlPlanner;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RankOrderTest {
  @Test
  void limitWithoutAnOrderSelectsByRank() {
    String script =
        """
        CREATE TABLE t (k INT, arrival AS PROCTIME());
        CREATE VIEW v AS SELECT k, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY k) AS n
        FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end, k QUALIFY n <= 10""";
    ViewDefinition view =
        new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script).views().getFirst();

    assertThat(new RowQuery(Map.of(), null, null, false, false, 3).withRankOrder(view))
        .isEqualTo(new RowQuery(Map.of(), null, "n", false, false, 3));
    assertThat(new RowQuery(Map.of(), null, "k", false, true, 3).withRankOrder(view).orderColumn())
        .isEqualTo("k");
  }
}
