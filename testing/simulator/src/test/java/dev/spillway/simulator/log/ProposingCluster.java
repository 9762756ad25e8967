package dev.spillway.simulator.log;

import dev.spillway.log.LogListener;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A {@link LogCluster} in which every node proposes every 10 ms and round trips take 2 to 10 ms,
 * with one victim and one healthy node that observes it.
 */
final class ProposingCluster {
  private static final long PROPOSAL_INTERVAL_MILLIS = 10;

  final LogCluster cluster;
  final int victimId;
  final ReplicatedLog observer;
  private long lastEntryMillis;
  private long longestGapMillis;

  ProposingCluster(int nodeCount, int seed, boolean isVictimLeader) {
    cluster = new LogCluster(nodeCount, seed);
    cluster.network.setConditions(
        new NetworkConditions(DelayDistribution.uniform(1_000_000, 5_000_000), 0, 0, 0, 0));
    cluster.runForMillis(11_000);
    proposeRepeatedly();
    cluster.runForMillis(cluster.random.nextLong(500, 1_500));
    int leaderId = cluster.getAnyLog().getLeaderId();
    victimId = isVictimLeader ? leaderId : (leaderId + 1 + seed % (nodeCount - 1)) % nodeCount;
    observer = cluster.logs.get((victimId + 1) % nodeCount);
    lastEntryMillis = getNowMillis();
    observer.addListener(
        new LogListener() {
          @Override
          public void onEntryApplied() {
            longestGapMillis = Math.max(longestGapMillis, getNowMillis() - lastEntryMillis);
            lastEntryMillis = getNowMillis();
          }
        });
  }

  Membership getMembership() {
    return observer.getState().getMembership();
  }

  Member getVictim() {
    return getMembership().findByNodeId(victimId).orElseThrow();
  }

  List<Member> listOthers() {
    return getMembership().getMembers().stream()
        .filter(member -> member.nodeId() != victimId)
        .toList();
  }

  boolean hasVictimAllWork() {
    return getMembership().getWarmMembers().contains(getVictim());
  }

  /** Runs until {@code condition} holds, and returns how long that took. */
  long measureMillisUntil(BooleanSupplier condition) {
    long startMillis = getNowMillis();
    cluster.waitUntil(condition);
    return getNowMillis() - startMillis;
  }

  /**
   * Runs for {@code durationMillis}, and returns the longest time between two entries on the
   * observer since the previous call.
   */
  long measureCommitGapMillis(long durationMillis) {
    cluster.runForMillis(durationMillis);
    long gapMillis = Math.max(longestGapMillis, getNowMillis() - lastEntryMillis);
    longestGapMillis = 0;
    return gapMillis;
  }

  /** Runs for {@code durationMillis}, and returns how often the observer's leader changed. */
  int countLeaderChanges(long durationMillis) {
    int changeCount = 0;
    for (long millis = 0; millis < durationMillis; millis += 10) {
      int leaderId = observer.getLeaderId();
      cluster.runForMillis(10);
      changeCount += observer.getLeaderId() == leaderId ? 0 : 1;
    }
    return changeCount;
  }

  /** Pauses the process of {@code nodeId} for {@code millis}. */
  void stall(int nodeId, long millis) {
    cluster.processes.get(nodeId).pause();
    cluster.runForMillis(millis);
    cluster.processes.get(nodeId).resume();
  }

  /** From now on, {@code nodeId} ingests {@code recordCount} records every 10 ms. */
  void appendRepeatedly(int nodeId, int recordCount) {
    var _ =
        cluster
            .logs
            .get(nodeId)
            .append(
                new ProducerBatch(
                    1, 0, ProducerKey.ANONYMOUS, recordCount, 0, ByteBuffer.allocate(recordCount)));
    runLater(() -> appendRepeatedly(nodeId, recordCount));
  }

  private void proposeRepeatedly() {
    cluster.logs.forEach(
        (nodeId, log) -> {
          if (!cluster.processes.get(nodeId).isPaused()) {
            var _ = log.submit(new Command.Barrier());
          }
        });
    runLater(this::proposeRepeatedly);
  }

  private void runLater(Runnable task) {
    cluster.time.schedule(TimeUnit.MILLISECONDS.toNanos(PROPOSAL_INTERVAL_MILLIS), task);
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(cluster.time.getNowNanos());
  }
}
