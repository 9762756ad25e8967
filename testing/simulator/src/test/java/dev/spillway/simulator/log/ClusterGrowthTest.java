package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.assertRefused;
import static dev.spillway.simulator.log.ClusterIdentityTest.drainSecondNode;
import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sole node admits others only under a configuration with which none of its disks resumes. */
class ClusterGrowthTest {
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void diskOfASoleNodeWaitsForTheNodesThatWereAddedSince(int firstNodeCount, boolean addsSeed) {
    LogCluster cluster = createSoleNode(firstNodeCount);
    List<SimulatedDisk> oldDisks = new ArrayList<>();
    oldDisks.add(cluster.disks.get(0).copyDurableContent());
    cluster.start(2);
    assertNotAdmitted(cluster, 2);

    cluster.cutAllPower();
    if (addsSeed) {
      cluster.seeds.put(2, cluster.getAddress(2));
    } else {
      cluster.soleNodePolicy = SoleNodePolicy.WAIT_FOR_PEER;
    }
    cluster.start(0);
    cluster.start(2);
    cluster.waitUntil(() -> cluster.logs.get(0).getLeaderId() == 0);
    cluster.cutPower(2);
    cluster.waitUntil(cluster.logs.get(0)::isServing);
    // This disk has served with the new configuration, and still lists no other member.
    assertThat(cluster.logs.get(0).getState().getMembership().getMembers()).hasSize(1);
    oldDisks.add(cluster.disks.get(0).copyDurableContent());
    cluster.start(2);
    cluster.start(3);

    for (SimulatedDisk oldDisk : oldDisks) {
      cluster.waitUntilReady();
      cluster.append(10);
      cluster.runForMillis(2_000);
      assertOldDiskWaits(cluster, oldDisk, List.of(2, 3));
    }
  }

  @Test
  void seedOfAnEarlierSolePeriodDoesNotOpenTheNode() {
    LogCluster cluster = createSoleNode(2);
    cluster.seeds.remove(1);
    restartAll(cluster);
    cluster.seeds.put(1, cluster.getAddress(1));
    restartAll(cluster);

    cluster.start(2);

    assertNotAdmitted(cluster, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedNodeReturnsOnlyWithTheSetting(boolean keepsDisk) {
    LogCluster cluster = createSoleNode(2);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Readmit(1)))).isTrue();
    if (!keepsDisk) {
      cluster.disks.remove(1);
    }
    cluster.start(1);
    assertNotAdmitted(cluster, 1);

    cluster.soleNodePolicy = SoleNodePolicy.WAIT_FOR_PEER;
    restartAll(cluster);
    cluster.append(10);

    assertOldDiskWaits(cluster, oldDisk, List.of(1));
  }

  @Test
  void diskFromBeforeTheOtherSeedsRegisteredWaitsForThem() {
    LogCluster cluster = new LogCluster(new LogCluster(1, 24), 100);
    cluster.isAutoInitEnabled = true;
    List.of(0, 1, 2).forEach(nodeId -> cluster.seeds.put(nodeId, cluster.getAddress(nodeId)));
    cluster.seeds.keySet().forEach(cluster::start);
    cluster.waitUntil(() -> cluster.logs.get(0).getState().getClusterId() != 0);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    cluster.waitUntilReady();
    cluster.cutAllPower();
    cluster.disks.put(0, oldDisk);

    cluster.start(0);
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(0).isServing()).isFalse();
  }

  @Test
  void diskThatIsKnownToBeOutdatedDoesNotResumeWithAnEmptyNode() {
    LogCluster cluster = createSoleNode(1);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    ClusterIdentityTest.addNodes(cluster, 1, 2);
    cluster.cutAllPower();
    cluster.disks.put(0, oldDisk);
    cluster.soleNodePolicy = SoleNodePolicy.OUTDATED;

    cluster.start(0);
    cluster.start(3);
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(0).getUnreadyReason().orElse("")).contains(".members");
    cluster.start(1);
    cluster.start(2);
    cluster.assertNothingLost();
  }

  private static LogCluster createSoleNode(int firstNodeCount) {
    LogCluster cluster = new LogCluster(firstNodeCount, 23);
    if (firstNodeCount == 2) {
      drainSecondNode(cluster);
    }
    restartAll(cluster);
    return cluster;
  }

  private static void assertNotAdmitted(LogCluster cluster, int nodeId) {
    cluster.runForMillis(10_000);
    assertThat(cluster.logs.get(0).getState().getMembership().getMembers()).hasSize(1);
    assertThat(cluster.logs.get(0).isServing()).isTrue();
    assertThat(cluster.logs.get(nodeId).getUnreadyReason().orElse(""))
        .contains(cluster.getAddress(nodeId) + " added to its cluster.seeds", "node.resume-alone");
  }

  private static void assertOldDiskWaits(
      LogCluster cluster, SimulatedDisk oldDisk, List<Integer> otherIds) {
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.disks.put(0, oldDisk);

    cluster.start(0);
    cluster.runForMillis(10_000);

    assertRefused(cluster, List.of("may be outdated"));
    otherIds.forEach(cluster::start);
    cluster.assertNothingLost();
  }
}
