package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DelayedCommandTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commandOfAPausedNodeDoesNotOverrideALaterOne(long seed) {
    LogCluster cluster = new LogCluster(3, seed);
    int leaderId = cluster.getAnyLog().getLeaderId();
    int followerId = (leaderId + 1) % 3;
    ReplicatedLog leader = cluster.logs.get(leaderId);
    ReplicatedLog follower = cluster.logs.get(followerId);
    var _ = follower.submit(createRetentionChange(follower, 1_000));
    cluster.processes.get(followerId).pause();
    assertThat(cluster.await(leader.submit(createRetentionChange(leader, 7_000)))).isTrue();

    cluster.runForMillis(cluster.random.nextLong(9_000));
    cluster.processes.get(followerId).resume();
    cluster.waitUntilReady();
    cluster.await(follower.submit(new Command.Barrier()));

    assertThat(follower.getState().getSettings().retentionMillis()).isEqualTo(7_000);
  }

  private static Command createRetentionChange(ReplicatedLog log, long millis) {
    return new Command.ApplyAtRevision(
        "retention",
        log.getState().getRevision("retention"),
        List.of(new Command.SetRetention(Optional.of(millis), Optional.empty())));
  }
}
