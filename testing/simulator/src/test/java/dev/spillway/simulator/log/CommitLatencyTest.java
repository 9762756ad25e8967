package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Commits in virtual time, on eight nodes that all take input, with round trips of 8 ms. */
class CommitLatencyTest {
  private static final long ONE_WAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long INPUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LogCluster cluster = new LogCluster(8, 1);

  @Test
  void urgentProposalDoesNotWaitForTheEntryInFlight() {
    cluster.network.setConditions(
        new NetworkConditions(
            DelayDistribution.uniform(ONE_WAY_NANOS * 9 / 10, ONE_WAY_NANOS * 11 / 10),
            0,
            0,
            0,
            0));
    appendRepeatedly(0);
    ReplicatedLog follower = cluster.logs.get((cluster.getAnyLog().getLeaderId() + 1) % 8);
    LongSummaryStatistics nanos = new LongSummaryStatistics();
    long firstEntryCount = follower.getState().getEntryCount();
    long firstNanos = cluster.time.getNowNanos();

    for (int round = 0; round < 600; round++) {
      cluster.runForMillis(cluster.random.nextLong(20, 60));
      long startNanos = cluster.time.getNowNanos();
      cluster.await(follower.submit(new Command.Barrier()));
      nanos.accept(cluster.time.getNowNanos() - startNanos);
    }

    System.out.printf(
        "commit after %.1f ms, at most %.1f; %.0f entries/s%n",
        nanos.getAverage() / 1e6,
        nanos.getMax() / 1e6,
        (follower.getState().getEntryCount() - firstEntryCount)
            * 1e9
            / (cluster.time.getNowNanos() - firstNanos));
    // To the leader, to the voters, back, and from the leader.
    assertThat(nanos.getAverage()).isLessThan(4.4 * ONE_WAY_NANOS);
    // No entry waits for Raft's next heartbeat to be sent.
    assertThat(nanos.getMax()).isLessThan(8 * ONE_WAY_NANOS);
  }

  private void appendRepeatedly(int sequence) {
    cluster.logs.forEach(
        (nodeId, log) -> {
          ProducerKey key = ProducerKey.forKafka(nodeId, 0, sequence);
          var _ = log.append(new ProducerBatch(1, 0, key, 1, sequence, ByteBuffer.allocate(100)));
        });
    cluster.time.schedule(INPUT_INTERVAL_NANOS, () -> appendRepeatedly(sequence + 1));
  }
}
