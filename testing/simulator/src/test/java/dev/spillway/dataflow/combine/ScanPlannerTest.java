package dev.spillway.dataflow.combine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.Slices;
import dev.spillway.simulator.cluster.UnreliableFunction;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanPlannerTest {
  private static final String VIEW =
      """
      CREATE VIEW %s AS SELECT COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
      WHERE %s GROUP BY window_start, window_end;
      """;

  @ParameterizedTest
  @CsvSource({
    "cheap regex_a regex_b, cheap regex_a regex_b",
    "cheap,                 cheap",
    "regex_b,               cheap regex_b"
  })
  void recomputationOmitsExpensiveViewsThatHaveCommitted(String pending, String expected) {
    String script =
        "CREATE TABLE events (name STRING, arrival_time AS PROCTIME());"
            + VIEW.formatted("cheap", "TRUE")
            + VIEW.formatted("regex_a", "REGEXP(name, 'a+')")
            + VIEW.formatted("regex_b", "REGEXP(name, 'b+')");
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    Slice slice = Slices.createOpenSlice(plan, 0, 1000);
    plan.views().stream()
        .filter(view -> pending.contains(view.name()))
        .forEach(view -> Slices.addPendingWindow(slice, view));

    List<ScanPlanner.Scan> scans =
        new ScanPlanner(Clock.SYSTEM, (_, _) -> List.of(), _ -> false).listScans(slice);

    assertThat(scans).hasSize(1);
    assertThat(scans.getFirst().plan().views())
        .extracting(ViewDefinition::name)
        .containsExactly(expected.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CROSS JOIN UNNEST(names) WHERE TRUE | 2",
        "WHERE RPAD(name, 1000000, 'x') = '' | 2",
        "WHERE POSITION(names[1] IN name) = 1 | 2",
        "WHERE REPLACE(name, 'a', name) = '' | 2",
        "WHERE POSITION('a' IN TRIM(REPLACE(name, 'b', 'c'))) = 1 | 1",
        "WHERE RPAD(name, 10, 'x') = '' | 1"
      })
  void lateScanSeparatesAnExpensiveView(String clause, int expectedScanCount) {
    String script =
        "CREATE TABLE events (name STRING, names ARRAY<STRING>, arrival_time AS PROCTIME());"
            + VIEW.formatted("cheap", "TRUE")
            + VIEW.formatted("other", "TRUE").replace("WHERE TRUE", clause);
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    Slice slice = Slices.createOpenSlice(plan, 0, 1000);
    plan.views().forEach(view -> Slices.addPendingWindow(slice, view));
    ScanPlanner planner = new ScanPlanner(Clock.SYSTEM, (_, _) -> List.of(), _ -> false);

    planner.separate(slice.tableId());

    assertThat(planner.listScans(slice)).hasSize(expectedScanCount);
  }

  @Test
  void viewsWithDifferentJarsNeverShareAScan() {
    Catalog catalog = Catalog.EMPTY;
    String table = "CREATE TABLE events (name STRING, arrival_time AS PROCTIME());";
    for (String jar : List.of("a", "b")) {
      String script =
          (jar.equals("a") ? table + VIEW.formatted("cheap", "TRUE") : "")
              + "CREATE FUNCTION check_%s AS '%s.check';"
                  .formatted(jar, UnreliableFunction.class.getName())
              + VIEW.formatted("one_" + jar, "check_%s(CHAR_LENGTH(name))".formatted(jar))
              + VIEW.formatted("two_" + jar, "check_%s(CHAR_LENGTH(name) + 1)".formatted(jar));
      catalog =
          new SqlPlanner(_ -> getClass().getClassLoader(), () -> List.of(jar.repeat(64)))
              .apply(catalog, script);
    }
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    Slice slice = Slices.createOpenSlice(plan, 0, 1000);
    plan.views().forEach(view -> Slices.addPendingWindow(slice, view));

    assertThat(new ScanPlanner(Clock.SYSTEM, (_, _) -> List.of(), _ -> false).listScans(slice))
        .map(scan -> scan.plan().views().stream().map(ViewDefinition::name).toList())
        .containsExactly(List.of("one_a", "two_a"), List.of("one_b", "two_b"), List.of("cheap"));
  }

  @Test
  void aDividedScanCoversEachOutputOnceUntilItHasOneView() {
    String script =
        "CREATE TABLE events (name STRING, arrival_time AS PROCTIME());"
            + IntStream.range(0, 5)
                .mapToObj(index -> VIEW.formatted("view_" + index, "TRUE"))
                .collect(Collectors.joining());
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    Slice slice = Slices.createOpenSlice(plan, 0, 1000);
    plan.views().forEach(view -> Slices.addPendingWindow(slice, view));
    ScanPlanner planner = new ScanPlanner(Clock.SYSTEM, (_, _) -> List.of(), _ -> false);
    Set<OutputId> outputIds = planner.listScans(slice).getFirst().outputIds();

    List<Integer> scanCounts = new ArrayList<>();
    while (planner.tryDivide(slice, planner.listScans(slice).getFirst())) {
      List<ScanPlanner.Scan> scans = planner.listScans(slice);
      scanCounts.add(scans.size());
      assertThat(scans)
          .flatMap(ScanPlanner.Scan::outputIds)
          .containsExactlyInAnyOrderElementsOf(outputIds);
    }

    assertThat(scanCounts).containsExactly(2, 3, 5);
  }
}
