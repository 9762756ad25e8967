package dev.spillway.testkit.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Workload;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OraclePoolTest {
  private static final LoadSpec SPEC =
      LoadSpec.of(Workload.FRAUD, 1, RateProfile.constant(1_000_000, 5));
  private static final FraudScorer SCORER = (viewerId, _, _, _) -> (int) (viewerId % 1000);

  /** The first window has two tasks, and the second none. */
  private static final List<List<EventRange>> WINDOWS =
      List.of(
          List.of(new EventRange(0, 500_000), new EventRange(1, 700)),
          List.of(),
          List.of(new EventRange(2, 30)));

  @Test
  void remoteWorkersGiveTheTotalsOfOneProcessAlthoughOneFailsInItsTask() throws Exception {
    CompletableFuture<Long> remoteEventCount;
    try (ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
        OraclePool pool = new OraclePool(SPEC, null, Duration.ofSeconds(60))) {
      WINDOWS.forEach(pool::addWindow);
      pool.acceptWorkers(listener);
      var address = (InetSocketAddress) listener.getLocalSocketAddress();
      try (ShardChannel failing =
          new ShardChannel(new Socket(address.getAddress(), address.getPort()))) {
        assertThat(failing.receiveJson(LoadSpec.class)).isEqualTo(SPEC);
        assertThat(EventRange.readList(failing.input)).isNotEmpty();
      }
      remoteEventCount =
          CompletableFuture.supplyAsync(
              () -> OracleWorker.run(address, SCORER), Thread::startVirtualThread);

      OracleWorker reference = new OracleWorker(new EventGenerator(SPEC), SCORER);
      for (List<EventRange> ranges : WINDOWS) {
        WindowTotals totals = pool.takeNextTotals();
        WindowTotals expected = reference.computeTotals(ranges);
        for (View view : Workload.FRAUD.getViews()) {
          assertThat(new HashSet<>(totals.computeRows(view)))
              .isEqualTo(new HashSet<>(expected.computeRows(view)));
        }
      }
    }
    assertThat(remoteEventCount.get()).isEqualTo(500_730);
  }
}
