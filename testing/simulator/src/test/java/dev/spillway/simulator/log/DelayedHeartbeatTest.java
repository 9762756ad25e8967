package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A heartbeat that arrives after newer ones, or after its node has failed, removes no voter. */
class DelayedHeartbeatTest {
  /** Each message arrives again within 2 s. */
  private static final NetworkConditions LATE_DUPLICATES =
      new NetworkConditions(
          DelayDistribution.uniform(100_000, 1_000_000), 0, 1, 0, TimeUnit.SECONDS.toNanos(2));

  private final LogCluster cluster = new LogCluster(5, 1);
  private final int leaderId = cluster.getAnyLog().getLeaderId();
  private final int restartedId = (leaderId + 1) % 5;

  @Test
  void restartedNodeKeepsItsNewVote() {
    cluster.network.setConditions(LATE_DUPLICATES);
    cluster.kill(restartedId);
    cluster.start(restartedId);
    cluster.waitUntilReady();

    for (int millis = 0; millis < 3_000; millis += 10) {
      cluster.runForMillis(10);
      assertThat(cluster.logs.get(leaderId).getVoterIds()).hasSize(5);
    }
  }

  @Test
  void clusterResumesAfterTwoLostDisksAndARestart() {
    cluster.append(5);
    cluster.network.setConditions(LATE_DUPLICATES);
    cluster.runForMillis(2_000);
    List<Integer> lostIds = List.of((leaderId + 2) % 5, (leaderId + 3) % 5);
    lostIds.forEach(cluster::cutPower);
    lostIds.forEach(cluster.disks::remove);
    cluster.kill(restartedId);
    cluster.start(restartedId);
    cluster.runForMillis(2_000);

    cluster.network.setConditions(NetworkConditions.RELIABLE);
    lostIds.forEach(cluster::start);

    cluster.assertNothingLost();
  }
}
