package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.workload.OpenLoopProducer;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A burst that needs two cores on each of three nodes, in virtual time. */
class NodeWithoutWorkersTest implements Checker {
  private static final int NODE_COUNT = 3;
  private static final int BATCHES_PER_SECOND = 150;
  private static final int LOAD_MILLIS = 20_000;
  private static final int MEASURED_WINDOW_COUNT = 10;

  private final NavigableMap<Long, Long> delaysByEndMillis = new TreeMap<>();

  @Test
  void windowsAreOnTimeIfWorkersReachAllNodes() {
    runBurst(false);

    assertThat(getLateDelayMillis()).isLessThan(500);
  }

  @Test
  @ExpectedToFail(
      value = "a node that no worker can reach keeps its share of the input",
      withExceptions = LateWindowException.class)
  void windowsAreOnTimeIfWorkersCannotReachOneNode() {
    runBurst(true);

    if (getLateDelayMillis() >= 500) {
      throw new LateWindowException("the delays in ms are " + delaysByEndMillis.values());
    }
  }

  private static final class LateWindowException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LateWindowException(String message) {
      super(message);
    }
  }

  private void runBurst(boolean isNodeBlocked) {
    long nanosPerRecord =
        (long) (2e9 * NODE_COUNT / OpenLoopProducer.RECORDS_PER_BATCH / BATCHES_PER_SECOND);
    var workers = new Scenario.Workers(nanosPerRecord, 12, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(NODE_COUNT, 0, 1, workers, DataflowConfig.DEFAULT, LOAD_MILLIS));
    Cluster cluster = simulation.getCluster();
    simulation.addClient(
        new OpenLoopProducer(simulation.getWorld(), cluster, BATCHES_PER_SECOND, 0));
    if (isNodeBlocked) {
      cluster.getWorkerHosts().blockHost(cluster.getMachines().get(1).getHost());
    }
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);
  }

  /** Returns the worst delay of the last windows with input. */
  private long getLateDelayMillis() {
    return Collections.max(
        delaysByEndMillis.reversed().values().stream().limit(MEASURED_WINDOW_COUNT).toList());
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (windows.outputName().equals("by_product") && windows.getRowCount() > 0) {
      delaysByEndMillis.merge(
          windows.getEndMillis(), windows.publishedMillis() - windows.getEndMillis(), Math::max);
    }
  }
}
