package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Kills a node just before the end of a window of 2 s, in virtual time. */
class RecomputationTest implements Checker {
  private static final int NODE_COUNT = 4;
  private static final int LONGEST_WINDOW_MILLIS = 2000;
  private static final int KILL_OFFSET_MILLIS = 1850;

  /** The open slice has 2.5% of the node's records in the window, and the one before it 15%. */
  private static final double MAX_RECOMPUTED_SHARE = 0.07;

  private final Simulation simulation =
      new Simulation(
          Scenario.withoutFaults(
              NODE_COUNT,
              40,
              35,
              new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE),
              DataflowConfig.DEFAULT,
              7000));

  private List<NodeProcess> nodes = List.of();
  private final Set<Long> longWindowEnds = new HashSet<>();
  private long windowRecordCount;

  @Test
  void onlyTheSlicesThatTheNodeHadNotDeliveredAreRecomputed() {
    simulation.getWorld().history().addChecker(this);
    simulation.run(null);

    double recomputedCount = NodeCounters.sumCounter(nodes, "spillway_merge_recomputed_records");
    assertThat(recomputedCount)
        .isPositive()
        .isLessThan(MAX_RECOMPUTED_SHARE * windowRecordCount / NODE_COUNT);
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    boolean isLongWindow =
        windows.windowMillis() == LONGEST_WINDOW_MILLIS && windows.acknowledgedCount() > 0;
    // Every node reports each window.
    if (!isLongWindow || !longWindowEnds.add(windows.getEndMillis())) {
      return;
    }
    // The first window with input is partly empty, and the second can have the producers' backlog.
    if (longWindowEnds.size() == 3) {
      windowRecordCount = windows.acknowledgedCount();
    } else if (longWindowEnds.size() == 2) {
      nodes = simulation.getCluster().listNodes();
      NodeProcess follower =
          nodes.stream()
              .filter(node -> node.getLog().getLeaderId() != node.getLog().getNodeId())
              .findFirst()
              .orElseThrow();
      int delayMillis =
          (int) (windows.getEndMillis() + KILL_OFFSET_MILLIS - windows.publishedMillis());
      simulation.getWorld().runAfter(delayMillis, delayMillis, follower.getProcess()::kill);
    }
  }
}
