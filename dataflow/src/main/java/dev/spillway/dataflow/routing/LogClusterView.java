package dev.spillway.dataflow.routing;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production {@link ClusterView}. */
record LogClusterView(ReplicatedLog log) implements ClusterView {
  @Override
  public int getIncarnation() {
    return log.getIncarnation();
  }

  @Override
  public long getTimeMillis() {
    return log.getState().getTimeMillis();
  }

  @Override
  public Catalog getCatalog() {
    return log.getState().getCatalog();
  }

  @Override
  public Membership getMembership() {
    return log.getState().getMembership();
  }

  @Override
  public int getTypicalWorkerCount() {
    return (int) getWorkerCounts(getMembership().getWarmMembers().stream()).average().orElse(0);
  }

  @Override
  public int getPeerWorkerCount() {
    Stream<Member> peers =
        getMembership().getLiveMembers().stream()
            .filter(member -> member.incarnation() != getIncarnation());
    return getWorkerCounts(peers).sum();
  }

  private IntStream getWorkerCounts(Stream<Member> members) {
    return members
        .flatMap(member -> log.getState().getNodes().findLive(member.incarnation()).stream())
        .mapToInt(incarnation -> incarnation.getReport().workerCount());
  }

  @Override
  public long getQueuedRecordCount() {
    return log.getQueuedRecordCount();
  }

  @Override
  public long getCommittedRecordCount() {
    return log.getState().getEventCount();
  }

  @Override
  public CompletableFuture<ByteBuffer> readChunk(long chunkId) {
    return log.readChunk(chunkId);
  }

  @Override
  public void validatePartial(RoutedPlan plan, ByteBuffer partial, long recordCount) {
    plan.validator.validate(partial, recordCount);
  }

  @Override
  public NavigableMap<Long, String> getPoisonReasons(int tableId, int partition) {
    return log.getState().getPoisonedRecords().getReasons(tableId, partition);
  }

  @Override
  public void proposeVerdict(Command.Condemn verdict) {
    var _ = log.submit(verdict);
  }
}
