package dev.spillway.server.streams;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.ArchiveContent;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.ResultHistory;
import dev.spillway.log.state.ResultStream;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old windows from the sequencer's state into archive chunks, so that the state stays small
 * under any retention. Each history has one node that does so.
 */
public final class ResultArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(ResultArchiver.class);

  /** At most one archive starts in each interval, which bounds the traffic. */
  private static final long INTERVAL_MILLIS = 100;

  /** Subscribers that keep up never read an archive. */
  private static final long MIN_AGE_MILLIS = 30_000;

  private static final int MAX_CONCURRENT_READS = 16;

  private final ReplicatedLog log;
  private final Scheduler mainLoop;
  private final Counter archives;
  private final Set<ResultHistory> activeHistories = new HashSet<>();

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
    mainLoop.repeat(INTERVAL_MILLIS, this::startNextArchive);
  }

  private void startNextArchive() {
    SequencerState state = log.getState();
    List<Member> members = state.getMembership().getActiveMembers();
    if (!log.isServing() || members.isEmpty()) {
      return;
    }
    for (ResultStream stream : state.getResults().getStreams()) {
      for (Map.Entry<Integer, ResultHistory> history : stream.getHistories().entrySet()) {
        int historyId = history.getKey();
        if (members.get(Math.floorMod(historyId, members.size())).nodeId() != log.getNodeId()) {
          continue;
        }
        List<PublishedWindows> entries =
            history.getValue().listArchivableEntries(state.getTimeMillis() - MIN_AGE_MILLIS);
        if (!entries.isEmpty() && activeHistories.add(history.getValue())) {
          writeArchive(stream.getId(), historyId, history.getValue(), entries);
          return;
        }
      }
    }
  }

  private void writeArchive(
      int streamId, int historyId, ResultHistory history, List<PublishedWindows> entries) {
    long firstEntryKey = history.getKey(entries.getFirst());
    List<Long> chunkIds =
        entries.stream().flatMap(entry -> history.listCopiedChunkIds(entry).stream()).toList();
    Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();
    var _ =
        readChunks(chunkIds, contentByChunkId)
            .thenCompose(
                _ ->
                    log.commitChunk(
                        new ArchiveContent(entries, contentByChunkId).encode(),
                        chunk ->
                            new Command.ArchiveResults(
                                streamId, historyId, firstEntryKey, entries.size(), chunk)))
            .whenComplete(
                (isAccepted, failure) -> {
                  activeHistories.remove(history);
                  if (failure != null) {
                    LOG.info(
                        "Archiving windows of {} will be retried: {}",
                        history.getName(),
                        failure.getMessage());
                  } else if (isAccepted) {
                    archives.inc();
                  }
                });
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
