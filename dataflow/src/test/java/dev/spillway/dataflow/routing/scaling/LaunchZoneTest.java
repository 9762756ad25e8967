package dev.spillway.dataflow.routing.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Address;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router in zone a launches 12 workers, one at a time. The other node is in zone b. */
class LaunchZoneTest {
  private record Host(String zone, int coreCount, int slotCount, List<Long> workerIds)
      implements WorkerLauncher {
    @Override
    public long getId() {
      return 0;
    }

    @Override
    public String getZone() {
      return zone;
    }

    @Override
    public int getCoreCount() {
      return coreCount;
    }

    @Override
    public int getFreeSlotCount() {
      return slotCount - workerIds.size();
    }

    @Override
    public void launchWorkers(List<Long> launchedIds) {
      workerIds.addAll(launchedIds);
    }

    @Override
    public void killWorker(long workerId) {
      workerIds.remove(workerId);
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 36, 12", "24, 36, 12", "4, 36, 6", "12, 5, 5", "0, 0, 0"})
  void prefersItsZoneAsFarAsThatHasCoresAndSlots(int coreCount, int slotCount, int expectedCount) {
    Host local = new Host("a", coreCount, slotCount, new ArrayList<>());
    Host remote = new Host("b", 12, 36, new ArrayList<>());
    Launches launches = new Launches(new RouterMetrics(new PrometheusRegistry()));
    launches.addLauncher(remote, 0);
    launches.addLauncher(local, 0);
    Membership membership = new Membership(1, List.of(createMember(1, "a"), createMember(2, "b")));

    for (int index = 0; index < 12; index++) {
      launches.launchWorkers(1, 1, membership, 0);
    }

    assertThat(local.workerIds()).hasSize(expectedCount);
    assertThat(remote.workerIds()).hasSize(12 - expectedCount);
  }

  private static Member createMember(int incarnation, String zone) {
    Address address = new Address("localhost", 1);
    NodeAddresses addresses = new NodeAddresses(address, address, address, zone);
    return new Member(incarnation, incarnation, 0, addresses, true, false, 0, Member.WARM_STEP);
  }
}
