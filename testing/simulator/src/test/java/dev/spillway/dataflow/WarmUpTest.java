package dev.spillway.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.sql.SqlPlanner;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private final VirtualTime time = new VirtualTime();
  private final SimulatedProcess process =
      new SimulatedProcess("node", time, new SplittableRandom(1));
  private final WarmUp warmUp = new WarmUp(process.createScheduler(DelayDistribution.NONE), 40);
  private final SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());

  @Test
  void laterPlansDoNotDelayTheFinishCondition() {
    Catalog catalog = planner.apply(Catalog.EMPTY, createTable("first_events"));
    warmUp.includeCatalog(catalog);
    BooleanSupplier isFinished = warmUp.createFinishCondition();
    assertThat(isFinished.getAsBoolean()).isFalse();

    for (int index = 0; index < 10; index++) {
      catalog = planner.apply(catalog, createTable("events_" + index));
      warmUp.includeCatalog(catalog);
      time.runFor(TimeUnit.MILLISECONDS.toNanos(20));
    }

    assertThat(warmUp.isFinished()).isFalse();
    assertThat(isFinished.getAsBoolean()).isTrue();
  }

  @Test
  void cancellationAffectsOnlyThePlansIncludedSoFar() {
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
