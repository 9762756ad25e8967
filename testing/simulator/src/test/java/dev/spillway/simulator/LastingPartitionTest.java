package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.window.Slice;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requires progress on every node during a partition that leaves a path between all nodes. */
class LastingPartitionTest {
  private static final int PARTITION_START_MILLIS = 2_000;
  private static final int LOAD_MILLIS = 20_000;
  private static final int MAX_AGE_MILLIS = 4_000;

  /** Positions count from the leader, which has 0. */
  enum Shape {
    LAST_REACHES_ONLY_LEADER,
    LAST_CUT_FROM_LEADER,
    LAST_HEARS_ONLY_LEADER,
    BRIDGE,
    STAR,
    CHAIN;

    boolean isBlocked(int sender, int receiver, int last) {
      int low = Math.min(sender, receiver);
      int high = Math.max(sender, receiver);
      return switch (this) {
        case LAST_REACHES_ONLY_LEADER -> high == last && low > 0;
        case LAST_CUT_FROM_LEADER -> high == last && low == 0;
        case LAST_HEARS_ONLY_LEADER -> receiver == last && sender > 0;
        case BRIDGE -> low > 0 && low <= last / 2 && high > last / 2;
        case STAR -> low > 0;
        case CHAIN -> high - low > 1;
      };
    }
  }

  private record Sample(boolean isServing, long eventCount, long oldestSliceAgeMillis) {}

  @ParameterizedTest
  @CsvSource({
    "LAST_REACHES_ONLY_LEADER, 3",
    "LAST_REACHES_ONLY_LEADER, 5",
    "LAST_CUT_FROM_LEADER, 4",
    "LAST_CUT_FROM_LEADER, 8",
    "LAST_HEARS_ONLY_LEADER, 5",
    "BRIDGE, 5",
    "BRIDGE, 8",
    "STAR, 5",
    "CHAIN, 5"
  })
  void allNodesAcknowledgeAndPublish(Shape shape, int nodeCount) {
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                nodeCount, 10, 35, workers, DataflowConfig.DEFAULT, LOAD_MILLIS));
    World world = simulation.getWorld();
    List<Sample> earlier = new ArrayList<>();
    List<Sample> later = new ArrayList<>();
    simulation.addStartAction(
        () -> {
          runAfter(world, PARTITION_START_MILLIS, () -> blockLinks(simulation, shape, nodeCount));
          runAfter(world, LOAD_MILLIS - MAX_AGE_MILLIS, () -> addSamples(simulation, earlier));
          runAfter(world, LOAD_MILLIS - 100, () -> addSamples(simulation, later));
        });
    simulation.run(null);

    assertThat(later).hasSize(nodeCount).allMatch(Sample::isServing);
    assertThat(later).allMatch(sample -> sample.oldestSliceAgeMillis() < MAX_AGE_MILLIS);
    assertThat(later).allMatch(sample -> sample.eventCount() > earlier.getFirst().eventCount());
  }

  private static void runAfter(World world, int millis, Runnable action) {
    world.runAfter(millis, millis, action);
  }

  private static void blockLinks(Simulation simulation, Shape shape, int nodeCount) {
    var log = simulation.getCluster().listNodes().getFirst().getLog();
    // The last position is a node without a vote, if there is one.
    List<Integer> nodeIds =
        IntStream.range(0, nodeCount)
            .boxed()
            .sorted(
                Comparator.comparing((Integer id) -> id != log.getLeaderId())
                    .thenComparing(id -> !log.getVoterIds().contains(id)))
            .toList();
    for (int sender = 0; sender < nodeCount; sender++) {
      for (int receiver = 0; receiver < nodeCount; receiver++) {
        if (sender != receiver && shape.isBlocked(sender, receiver, nodeCount - 1)) {
          simulation.getWorld().network().blockLink(nodeIds.get(sender), nodeIds.get(receiver));
        }
      }
    }
  }

  private static void addSamples(Simulation simulation, List<Sample> samples) {
    long nowMillis = simulation.getWorld().getTrueWallMillis();
    for (NodeProcess node : simulation.getCluster().listNodes()) {
      SequencerState state = node.getLog().getState();
      long oldestMillis =
          state.getWindows().getSlices().stream()
              .mapToLong(Slice::startMillis)
              .min()
              .orElse(nowMillis);
      samples.add(new Sample(node.isServing(), state.getEventCount(), nowMillis - oldestMillis));
    }
  }
}
