package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.scaling.HostRotation;
import dev.spillway.dataflow.routing.scaling.WorkerLauncher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostRotationTest {
  private static final int ROUTER_COUNT = 8;

  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 13, 16, 21})
  void routersThatSeeTheHostsInDifferentOrdersLoadThemEvenly(int workersPerRouter) {
    List<WorkerLauncher> hosts = new ArrayList<>();
    while (hosts.size() < 16) {
      hosts.add(createHost(8, 100));
    }
    Map<WorkerLauncher, Integer> totals = new HashMap<>();
    for (int rank = 0; rank < ROUTER_COUNT; rank++) {
      Collections.shuffle(hosts, fixture.random);
      HostRotation rotation = new HostRotation();
      for (int workerCount : List.of(1, workersPerRouter - 1)) {
        rotation
            .assignLaunches(hosts, workerCount, (double) rank / ROUTER_COUNT)
            .forEach((host, count) -> totals.merge(host, count, Integer::sum));
      }
    }

    assertThat(hosts)
        .map(host -> totals.getOrDefault(host, 0))
        .allMatch(count -> count == workersPerRouter / 2 || count == (workersPerRouter + 1) / 2);
  }

  @Test
  void followsTheCoresWithinTheFreeSlots() {
    List<WorkerLauncher> hosts =
        List.of(createHost(4, 100), createHost(16, 100), createHost(16, 2));

    Map<WorkerLauncher, Integer> counts = new HostRotation().assignLaunches(hosts, 12, 0);

    assertThat(hosts).map(counts::get).containsExactly(2, 8, 2);
  }

  private WorkerLauncher createHost(int coreCount, int slotCount) {
    FakeLauncher host = new FakeLauncher(fixture);
    host.id = fixture.random.nextLong();
    host.coreCount = coreCount;
    host.slotCount = slotCount;
    return host;
  }
}
