package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import dev.spillway.log.consensus.identity.ClusterFounder;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.StateListener;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  @Test
  void everyNodeRegistersItsLevels() {
    LogCluster cluster = new LogCluster(3, 3);
    cluster.append(10);
    cluster.runForMillis(3_000);

    assertThat(cluster.seeds.keySet())
        .map(cluster.getAnyLog().getState().getFeatureLevels()::findRelease)
        .containsOnly(Optional.of(Release.CURRENT));
  }

  @Test
  void nodeThatIsTooNewStopsWithTheReason() {
    LogCluster cluster = new LogCluster(3, 2);
    int level = Release.CURRENT.maxLevel();
    cluster.kill(1);
    cluster.releases.put(1, new Release("far", level + 1, level + 2));

    cluster.start(1);

    assertThatThrownBy(() -> cluster.runForMillis(10_000))
        .hasMessageContaining("install an older release");
  }

  @Test
  void nodeThatGoesBackDuringTheCommitStopsAndLosesNothing() {
    LogCluster cluster = new LogCluster(3, 5);
    Release next = upgradeNodes(cluster);
    int nodeId = (cluster.getAnyLog().getLeaderId() + 1) % 3;
    cluster.cutPower(nodeId);
    var isCommitted = cluster.getAnyLog().submit(new Command.SetFeatureLevel(next.maxLevel()));
    cluster.releases.remove(nodeId);
    cluster.start(nodeId);
    SimulatedProcess oldProcess = cluster.processes.get(nodeId);
    oldProcess.expectFailure(
        failure -> String.valueOf(failure.getMessage()).endsWith("install a newer release"));

    assertThat(cluster.await(isCommitted)).isTrue();

    cluster.waitUntil(() -> !oldProcess.isAlive());
    restartNode(cluster, nodeId, next);
    cluster.append(2);
    cluster.assertNothingLost();
  }

  @Test
  void nodeWithoutTheEarlierLevelReplaysItsEntries() {
    LogCluster cluster = new LogCluster(3, 4);
    int nextLevel = upgradeNodes(cluster).maxLevel();
    assertThat(cluster.await(cluster.getAnyLog().submit(new Command.SetFeatureLevel(nextLevel))))
        .isTrue();

    restartNode(cluster, 1, new Release("far", nextLevel, nextLevel + 1));

    cluster.append(2);
    cluster.assertNothingLost();
  }

  @Test
  void nodeStopsWithTheReasonIfTheLevelIsNewerThanItsRelease() throws IOException {
    LogCluster cluster = new LogCluster(1, 1);
    cluster.cutAllPower();
    int newerLevel = Release.CURRENT.maxLevel() + 1;
    SequencerState state = createState(newerLevel);
    state.startRestoredCluster(ClusterFounder.createClusterId(cluster.random), cluster.seeds, 0);
    Disk disk =
        cluster
            .disks
            .get(0)
            .mount(new SimulatedProcess("tool", cluster.time, cluster.random.split()), "raft");
    for (String name : disk.listFiles()) {
      disk.delete(name);
    }
    ClusterFounder.prepareDisk(disk, 0, state.getClusterId(), cluster.seeds, Optional.of(state));

    cluster.start(0);

    assertThatThrownBy(() -> cluster.runForMillis(10_000))
        .hasMessageContaining("the cluster is at feature level " + newerLevel)
        .hasMessageContaining("install a newer release");
  }

  private static Release upgradeNodes(LogCluster cluster) {
    Release next = new Release("next", Release.CURRENT.minLevel(), Release.CURRENT.maxLevel() + 1);
    for (int nodeId : cluster.seeds.keySet()) {
      restartNode(cluster, nodeId, next);
      cluster.append(2);
    }
    return next;
  }

  private static void restartNode(LogCluster cluster, int nodeId, Release release) {
    cluster.kill(nodeId);
    cluster.releases.put(nodeId, release);
    cluster.start(nodeId);
    cluster.waitUntilReady();
  }

  private static SequencerState createState(int level) {
    Address address = new Address("localhost", 1);
    NodeAddresses addresses = new NodeAddresses(address, address, address);
    List<Proposal> proposals =
        Stream.of(
                new Command.Initialize(1, ClusterSettings.forNodeCount(1), List.of()),
                new Command.Register(0, 1, 0, addresses, false, new Release("test", level, level)))
            .map(command -> Proposal.create(ProposalId.LEADER, command))
            .toList();
    SequencerState state = new SequencerState();
    state.apply(new SequencerEntry(1, proposals), StateListener.NONE);
    return state;
  }
}
