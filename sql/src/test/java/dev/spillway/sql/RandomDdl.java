package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Random DDL over so few names that the statements often concern the same definitions. */
final class RandomDdl {
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d");

  private RandomDdl() {}

  static String createStatement(Random random) {
    String table = selectText(random, "t", "t", "x");
    String view = selectText(random, "v", "w", "x");
    String condition = selectText(random, "", "", "", "IF NOT EXISTS ");
    String create = condition.isEmpty() ? "CREATE OR REPLACE " : "CREATE ";
    List<String> columns = new ArrayList<>(COLUMNS);
    Collections.shuffle(columns, random);
    return switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          columns.stream()
              .limit(3)
              .map(name -> name + selectText(random, " BIGINT", " BIGINT", " INT"))
              .collect(
                  Collectors.joining(
                      ", ",
                      create + "TABLE " + condition + table + " (",
                      ", arrival AS PROCTIME());"));
      case 3 -> "ALTER TABLE %s ADD %s BIGINT;".formatted(table, columns.getFirst());
      case 4 -> "DROP TABLE IF EXISTS " + table + ";";
      case 5 -> "DROP VIEW IF EXISTS " + view + ";";
      default -> create + formatView(condition + view, table, columns.getFirst());
    };
  }

  static String formatView(String name, String table, String column) {
    return """
        VIEW %s AS SELECT MAX(%s) AS largest
        FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end;"""
        .formatted(name, column, table);
  }

  static String getQuery(String createView) {
    return createView.substring(createView.indexOf("SELECT")).replace(";", "");
  }

  static void assertTextsMatchPlans(Catalog catalog) {
    for (ViewDefinition view : catalog.views()) {
      Catalog withoutViews =
          new Catalog(view.id(), catalog.tables(), List.of(), catalog.functions());
      assertThat(Fixtures.PLANNER.apply(withoutViews, view.sql()).views()).containsExactly(view);
    }
  }

  private static String selectText(Random random, String... texts) {
    return texts[random.nextInt(texts.length)];
  }
}
