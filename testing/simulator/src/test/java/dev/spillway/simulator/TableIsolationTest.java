package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.simulator.workload.OpenLoopProducer;
import dev.spillway.simulator.workload.TimedSubscriber;
import java.util.Collections;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Overloads one of two tables, in virtual time. */
class TableIsolationTest implements Checker {
  private static final int NODE_COUNT = 3;
  private static final long NANOS_PER_RECORD = 3_000_000;

  /** Twice what the resident executors can compute. */
  private static final int BATCHES_PER_SECOND = 570;

  private final Set<Integer> refusedTableIds = new HashSet<>();

  @Test
  void otherTableIsNeitherRefusedNorDelayed() {
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                0,
                Schema.TWO_TABLES,
                NetworkConditions.RELIABLE,
                NODE_COUNT,
                0,
                100,
                new Scenario.Workers(NANOS_PER_RECORD, 0, 0, DelayDistribution.NONE),
                DataflowConfig.DEFAULT.withMaxDelayMillis(3000),
                8000));
    World world = simulation.getWorld();
    ViewDefinition view = Schema.TWO_TABLES.getCatalog().findView("order_totals").orElseThrow();
    NavigableMap<Long, Long> delayByWindowEnd = new TreeMap<>();
    simulation.addClient(
        new OpenLoopProducer(world, simulation.getCluster(), BATCHES_PER_SECOND, 0));
    simulation.addClient(
        new TimedSubscriber(world, simulation.getCluster(), view, delayByWindowEnd));
    world.history().addChecker(this);

    simulation.run(null);

    assertThat(refusedTableIds).containsExactly(Schema.TABLE_ID);
    assertThat(Collections.max(delayByWindowEnd.values())).isLessThan(500);
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.status() == AppendResult.Status.REFUSED) {
      refusedTableIds.add(batch.getTableId());
    }
  }
}
