package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExampleScriptsTest {
  private static final Path CURIO = Path.of("..", "examples", "curio");

  @Test
  void curioViewsCountSumAndRank() throws IOException {
    Catalog catalog =
        Fixtures.PLANNER.apply(Catalog.EMPTY, Files.readString(CURIO.resolve("curio.sql")));
    List<String> records =
        List.of(
            "{\"event_type\":\"click\",\"product_id\":7,\"seller_id\":1}",
            "{\"event_type\":\"purchase\",\"product_id\":7,\"seller_id\":1,\"amount\":0.1}",
            "{\"event_type\":\"purchase\",\"product_id\":7,\"seller_id\":1,\"amount\":0.2}",
            "{\"event_type\":\"click\",\"product_id\":3,\"seller_id\":2}");
    LocalPipeline pipeline =
        new LocalPipeline(
            catalog.getTablePlan(catalog.tables().getFirst()), LocalPipeline.encode(records), 1);
    String bounds =
        "{\"window_start\":\"2027-01-08T23:59:59Z\",\"window_end\":\"2027-01-09T00:00:00Z\",";
    assertThat(pipeline.finishView(0).rows())
        .containsExactlyInAnyOrder(
            bounds + "\"product_id\":7,\"clicks\":1,\"purchases\":2,\"revenue\":0.30}",
            bounds + "\"product_id\":3,\"clicks\":1,\"purchases\":0,\"revenue\":null}");
    assertThat(pipeline.finishView(1).rows())
        .containsExactly(
            bounds + "\"product_id\":7,\"event_count\":3,\"row_num\":1}",
            bounds + "\"product_id\":3,\"event_count\":1,\"row_num\":2}");
    assertThat(pipeline.finishView(2).rows())
        .containsExactly(bounds + "\"seller_id\":1,\"revenue\":0.30,\"row_num\":1}");
  }

  @Test
  void fraudViewCallsMethodFromUdfClassPath(@TempDir Path classDirectory) throws IOException {
    String source = CURIO.resolve("src/main/java/curio/FraudModel.java").toString();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-d", classDirectory.toString(), source))
        .isZero();
    try (URLClassLoader udfs = new URLClassLoader(new URL[] {classDirectory.toUri().toURL()})) {
      SqlPlanner planner = new SqlPlanner(udfs);
      Catalog catalog = planner.apply(Catalog.EMPTY, Files.readString(CURIO.resolve("curio.sql")));
      catalog = planner.apply(catalog, Files.readString(CURIO.resolve("fraud.sql")));
      assertThat(planner.explain(catalog, "suspicious_products"))
          .contains("fraud_score(viewer_id, ip, user_agent, dwell_ms) >= 700");
    }
  }

  @Test
  void manualExampleCompiles() throws IOException {
    Matcher example =
        Pattern.compile("(?s)```sql(.*?)```")
            .matcher(Files.readString(Path.of("..", "docs", "sql.md")));
    assertThat(example.find()).isTrue();
    assertThat(Fixtures.PLANNER.apply(Catalog.EMPTY, example.group(1)).views())
        .extracting(ViewDefinition::name)
        .containsExactly("revenue", "top_revenue");
  }
}
