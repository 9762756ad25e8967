package dev.spillway.server.streams;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.ArchivePlanner;
import dev.spillway.log.state.ArchivePlanner.Plan;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old windows from the sequencer's state into archive chunks, so that the state stays small
 * under any retention. Each history has one node that does so.
 */
public final class ResultArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(ResultArchiver.class);

  private static final long INTERVAL_MILLIS = 100;

  /** The archives in progress may copy this much, which bounds their memory and traffic. */
  private static final long MAX_ACTIVE_BYTES = 4 << 20;

  private static final int MAX_ACTIVE_COUNT = 64;

  /** An archive that takes longer may wait for a lost chunk, so it no longer limits the others. */
  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  private static final int MAX_CONCURRENT_READS = 16;

  private record ActiveArchive(long startMillis, long byteCount, List<Long> sourceChunkIds) {}

  private final ReplicatedLog log;
  private final Scheduler mainLoop;
  private final Counter archives;
  private final Map<ResultHistory, ActiveArchive> activeByHistory = new HashMap<>();

  public ResultArchiver(ReplicatedLog log, Scheduler mainLoop, PrometheusRegistry registry) {
    this.log = log;
    this.mainLoop = mainLoop;
    archives =
        Counter.builder()
            .name("spillway_result_archives_total")
            .help("Archives of old windows that this node has committed")
            .withoutExemplars()
            .register(registry);
  }

  public void start() {
    mainLoop.repeat(INTERVAL_MILLIS, this::startArchives);
  }

  private void startArchives() {
    SequencerState state = log.getState();
    ArchivePlanner planner = new ArchivePlanner(state, Runtime.getRuntime().maxMemory());
    log.setIndexRefusalReason(planner.findRefusalReason());
    List<Member> members =
        state.getMembership().getResponsiveMembers().stream().filter(Member::isActive).toList();
    if (!log.isServing() || members.isEmpty()) {
      return;
    }
    LongSummaryStatistics active =
        activeByHistory.values().stream()
            .filter(archive -> state.getTimeMillis() - archive.startMillis < STALL_TIMEOUT_MILLIS)
            .mapToLong(ActiveArchive::byteCount)
            .summaryStatistics();
    BiPredicate<Integer, ResultHistory> isEligible =
        (historyId, history) ->
            members.get(Math.floorMod(historyId, members.size())).nodeId() == log.getNodeId()
                && !isInProgress(history, state);
    long activeBytes = active.getSum();
    for (Plan plan :
        planner.planArchives(isEligible, Math.max(0, MAX_ACTIVE_COUNT - active.getCount()))) {
      if (activeBytes < MAX_ACTIVE_BYTES) {
        activeBytes += startArchive(state, plan);
      }
    }
  }

  /** An archive that waits for a lost chunk is replaced by one that links that chunk. */
  private boolean isInProgress(ResultHistory history, SequencerState state) {
    ActiveArchive archive = activeByHistory.get(history);
    ChunkTable chunks = state.getChunks();
    return archive != null
        && archive.sourceChunkIds.stream()
            .noneMatch(id -> chunks.contains(id) && chunks.isUnreadable(id, state.getMembership()));
  }

  /** Returns the size of the chunks that the archive copies. */
  private long startArchive(SequencerState state, Plan plan) {
    ResultHistory history = plan.history();
    List<Long> chunkIds = plan.listSourceChunkIds();
    long byteCount = chunkIds.stream().mapToLong(state.getChunks()::getLength).sum();
    ActiveArchive archive = new ActiveArchive(state.getTimeMillis(), byteCount, chunkIds);
    activeByHistory.put(history, archive);
    Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();
    var _ =
        readChunks(chunkIds, contentByChunkId)
            .thenCompose(
                _ -> log.commitChunk(plan.encodeContent(contentByChunkId), plan::createCommand))
            .whenComplete(
                (isAccepted, failure) -> {
                  activeByHistory.remove(history, archive);
                  if (failure != null) {
                    LOG.info(
                        "Archiving windows of {} will be retried: {}",
                        history.getName(),
                        failure.getMessage());
                  } else if (isAccepted) {
                    archives.inc();
                  }
                });
    return byteCount;
  }

  private CompletableFuture<Void> readChunks(
      List<Long> chunkIds, Map<Long, ByteBuffer> contentByChunkId) {
    if (chunkIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    int readCount = Math.min(MAX_CONCURRENT_READS, chunkIds.size());
    return CompletableFuture.allOf(
            chunkIds.subList(0, readCount).stream()
                .map(
                    chunkId ->
                        log.readChunk(chunkId)
                            .thenAccept(content -> contentByChunkId.put(chunkId, content)))
                .toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> readChunks(chunkIds.subList(readCount, chunkIds.size()), contentByChunkId),
            mainLoop);
  }
}
