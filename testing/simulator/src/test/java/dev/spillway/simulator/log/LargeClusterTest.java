package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
  private static final int NODE_COUNT = 33;

  @Test
  void leaderHasNoOtherWorkAndHandsOverOnlyIfItStalls() {
    LogCluster cluster = new LogCluster(NODE_COUNT, 1);
    ReplicatedLog observer = cluster.logs.get(NODE_COUNT - 1);
    int leaderId = observer.getLeaderId();
    cluster.runForMillis(7_000);

    assertThat(observer.getLeaderId()).isEqualTo(leaderId);
    assertThat(listIdleNodeIds(observer)).containsExactly(leaderId);

    // No stall is long enough for an election.
    for (int count = 0; count < 200 && observer.getLeaderId() == leaderId; count++) {
      cluster.processes.get(leaderId).pause();
      cluster.runForMillis(30);
      cluster.processes.get(leaderId).resume();
      cluster.runForMillis(20);
    }

    assertThat(observer.getLeaderId()).isNotEqualTo(leaderId);
    cluster.waitUntil(() -> listIdleNodeIds(observer).equals(List.of(observer.getLeaderId())));
    cluster.append(NODE_COUNT);
    cluster.assertNothingLost();
  }

  private static List<Integer> listIdleNodeIds(ReplicatedLog log) {
    return log.getState().getMembership().getMembers().stream()
        .filter(member -> !member.hasWork())
        .map(Member::nodeId)
        .toList();
  }
}
