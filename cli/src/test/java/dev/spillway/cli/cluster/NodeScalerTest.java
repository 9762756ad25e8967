package dev.spillway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class NodeScalerTest implements Provisioner {
  private final Set<Integer> orderedIds = new TreeSet<>();
  private final Set<Integer> liveIds = new TreeSet<>(Set.of(0, 1, 2));
  private final Set<Integer> downIds = new TreeSet<>();
  private final NodeScaler scaler = new NodeScaler(this, _ -> {}, this::drainNode, 3, 5, 15_000);
  private long timeMillis;
  private long eventCount;

  @Override
  public void startNode(int nodeId) {
    orderedIds.add(nodeId);
  }

  @Override
  public Set<Integer> getNodeIds() {
    return orderedIds;
  }

  @Test
  void leavesShortBurstsToWorkers() {
    for (int burst = 0; burst < 5; burst++) {
      runSeconds(5, 1_000, false, 50);
      runSeconds(2, 15_000, true, 50);
    }
    assertThat(orderedIds).isEmpty();
  }

  @Test
  void keepsAddedNodesUntilTheRateFalls() {
    runSeconds(5, 1_000, false, 50);
    runSeconds(60, 15_000, true, 50);
    assertThat(orderedIds).containsExactly(3, 4);

    liveIds.addAll(orderedIds);
    runSeconds(120, 15_000, false, 50);
    runSeconds(14, 1_000, false, 50);
    assertThat(liveIds).containsExactly(0, 1, 2, 3, 4);

    runSeconds(1, 1_000, false, 50);
    assertThat(liveIds).containsExactly(0, 1, 2);
  }

  @Test
  void reactsToDelayWhenReshapingIsOff() {
    runSeconds(5, 15_000, false, 2_000);
    assertThat(orderedIds).containsExactly(3, 4);
  }

  @Test
  void drainsANodeThatArrivesAfterTheBurst() {
    runSeconds(10, 15_000, true, 50);
    runSeconds(50, 1_000, false, 50);
    liveIds.addAll(orderedIds);

    runSeconds(1, 1_000, false, 50);

    assertThat(liveIds).containsExactly(0, 1, 2);
  }

  @Test
  void drainsAddedNodesThatStayDownAfterTheBurst() {
    runSeconds(10, 15_000, true, 50);
    downIds.addAll(Set.of(2, 3, 4));
    runSeconds(120, 15_000, true, 50);
    assertThat(downIds).containsExactly(2, 3, 4);
    orderedIds.remove(4);

    runSeconds(20, 1_000, false, 50);

    assertThat(downIds).containsExactly(2);
  }

  @Test
  void leavesANodeThatRestartsAfterAnOutage() {
    runSeconds(30, 1_000, false, 50);
    timeMillis += 600_000;
    downIds.add(3);

    runSeconds(30, 1_000, false, 50);

    assertThat(downIds).containsExactly(3);
  }

  private void drainNode(int nodeId) {
    liveIds.remove(nodeId);
    downIds.remove(nodeId);
  }

  private void runSeconds(int seconds, int rate, boolean isReshaped, long delayMillis) {
    for (int second = 0; second < seconds; second++) {
      timeMillis += 1_000;
      eventCount += rate;
      scaler.update(
          new NodeScaler.Load(
              timeMillis,
              eventCount,
              isReshaped,
              delayMillis,
              Set.copyOf(liveIds),
              Set.copyOf(downIds)));
    }
  }
}
