package dev.spillway.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.sql.SqlPlanner;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void cancellationAffectsOnlyThePlansIncludedSoFar() {
    VirtualTime time = new VirtualTime();
    SimulatedProcess process = new SimulatedProcess("node", time, new SplittableRandom(1));
    WarmUp warmUp = new WarmUp(process.createScheduler(DelayDistribution.NONE), 40);
    SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());
    Catalog catalog = planner.apply(Catalog.EMPTY, createTable("first_events"));

    warmUp.includeCatalog(catalog);
    assertThat(warmUp.isFinished()).isFalse();

    warmUp.cancel();
    warmUp.includeCatalog(catalog);
    assertThat(warmUp.isFinished()).isTrue();

    warmUp.includeCatalog(planner.apply(catalog, createTable("second_events")));
    assertThat(warmUp.isFinished()).isFalse();
  }

  private static String createTable(String name) {
    return "CREATE TABLE "
        + name
        + " (id BIGINT, arrival_time AS PROCTIME()) WITH ('format' = 'json')";
  }
}
