package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.consensus.ClusterFounder;
import dev.spillway.log.state.SequencerState;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that start from the state of another one. */
class ClusterFounderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void preparedDisksFormAClusterWithTheStateAndANewId(int nodeCount) throws IOException {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    cluster.append(10);
    cluster.runForMillis(3_000);
    SequencerState state = cluster.getAnyLog().getState();
    cluster.cutAllPower();

    long clusterId = ClusterFounder.createClusterId(cluster.random);
    state.continueAsNewCluster(clusterId, state.getTimeMillis());
    SimulatedProcess tool = new SimulatedProcess("tool", cluster.time, cluster.random.split());
    for (int nodeId : cluster.seeds.keySet()) {
      Disk disk = cluster.disks.get(nodeId).mount(tool, "raft");
      for (String name : disk.listFiles()) {
        disk.delete(name);
      }
      ClusterFounder.prepareDisk(
          disk, nodeId, clusterId, cluster.seeds, Optional.of(state).filter(_ -> nodeId == 0));
    }
    cluster.seeds.keySet().forEach(cluster::start);

    cluster.append(10);
    cluster.assertNothingLost();
    assertThat(cluster.getAnyLog().getState().getClusterId()).isEqualTo(clusterId);
  }
}
