package dev.spillway.dataflow.routing;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.window.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The production {@link RouterEnvironment}. */
record LogRouterEnvironment(ReplicatedLog log) implements RouterEnvironment {
  @Override
  public int getIncarnation() {
    return log.getIncarnation();
  }

  @Override
  public long getTimeMillis() {
    return log.getClusterTimeMillis();
  }

  @Override
  public Catalog getCatalog() {
    return log.getState().getWindows().getScanCatalog();
  }

  @Override
  public long getClusterId() {
    return log.getState().getClusterId();
  }

  @Override
  public Membership getMembership() {
    return log.getState().getMembership();
  }

  @Override
  public int getFeatureLevel() {
    return log.getState().getFeatureLevels().getCommittedLevel();
  }

  @Override
  public int getPeerWorkerCount() {
    return getMembership().getLiveMembers().stream()
        .filter(member -> member.incarnation() != getIncarnation())
        .flatMap(member -> log.getState().getNodes().findLive(member.incarnation()).stream())
        .mapToInt(incarnation -> incarnation.getReport().workerCount())
        .sum();
  }

  @Override
  public long getQueuedRecordCount() {
    return log.getQueuedRecordCount();
  }

  @Override
  public void followInput(BiConsumer<Integer, InputChunk> listener) {
    log.addListener(
        new LogListener() {
          @Override
          public void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {
            // A starting node replays old entries much faster than they arrived.
            if (log.isServing()) {
              listener.accept(slice.tableId(), chunk);
            }
          }
        });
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
  public NavigableMap<Long, Map<Integer, String>> getPoisonReasons(int tableId, int partition) {
    return log.getState().getPoisonedRecords().getReasons(tableId, partition);
  }

  @Override
  public List<BatchRange> markPublishedRecords(int tableId, List<BatchRange> ranges) {
    return log.getState().getImportedDeadLetters().markRanges(tableId, ranges);
  }

  @Override
  public void proposePoisonMark(Command.MarkPoisonRecord mark) {
    var _ = log.submit(mark);
  }
}
