package dev.spillway.server.node;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.RetentionService;
import dev.spillway.server.log.LogAccess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves {@link RetentionService} from the node's log. */
final class LogRetentionService implements RetentionService {
  private final LogAccess access;

  LogRetentionService(LogAccess access) {
    this.access = access;
  }

  @Override
  public CompletableFuture<Status> getStatus() {
    return access.read(
        state -> {
          List<Usage> usages = new ArrayList<>();
          for (ResultStream stream : state.getResults().getStreams()) {
            for (ResultHistory history : stream.getHistories().values()) {
              usages.add(
                  new Usage(
                      stream.getId(),
                      history.getName(),
                      history.getByteCount(),
                      computeLimitBytes(state, stream, history),
                      history.findStartMillis().orElseThrow()));
            }
          }
          return new Status(state.getSettings(), computeTotalBytes(state), usages);
        });
  }

  @Override
  public CompletableFuture<?> setRetention(Command.SetRetention change, Precondition precondition) {
    return access.submitConditionally(
        precondition,
        state -> {
          ClusterSettings next = state.getSettings().withRetention(change);
          if (next.retentionMillis() < state.getSettings().retentionMillis()
              || state.getResults().computeTotalBytes(next, state.getMembership())
                  < computeTotalBytes(state)) {
            precondition.checkDeletion("a lower retention");
          }
          return change;
        });
  }

  @Override
  public CompletableFuture<Map<Position, Lag>> computeLags(Collection<Position> positions) {
    return access.read(
        state -> {
          Map<ResultHistory, Long> limitBytesByHistory = new HashMap<>();
          Map<Position, Lag> lags = new HashMap<>();
          for (Position position : positions) {
            state
                .getResults()
                .findStream(position.streamId())
                .filter(stream -> position.partition() < stream.getPartitionCount())
                .ifPresent(
                    stream ->
                        lags.put(
                            position, computeLag(state, stream, position, limitBytesByHistory)));
          }
          return lags;
        });
  }

  private static Lag computeLag(
      SequencerState state,
      ResultStream stream,
      Position position,
      Map<ResultHistory, Long> limitBytesByHistory) {
    int partition = position.partition();
    long endOffset = stream.getEndOffset(partition);
    long offset = Math.clamp(position.offset(), 0, endOffset);
    long unreadCount = stream.countOffsets(partition, offset, endOffset);
    long retainedCount =
        stream.countOffsets(partition, stream.getStartOffset(partition), endOffset);
    double unreadShare = (double) unreadCount / Math.max(1, retainedCount);
    double retentionUse = 0;
    for (ResultHistory history : stream.getHistories().values()) {
      Optional<Long> publishedMillis = history.findPublishedMillis(partition, offset);
      if (publishedMillis.isPresent()) {
        long limitBytes =
            limitBytesByHistory.computeIfAbsent(
                history, _ -> computeLimitBytes(state, stream, history));
        long ageMillis =
            state
                .getResults()
                .getTimeGaps()
                .computeAgeMillis(publishedMillis.get(), state.getTimeMillis());
        double ageUse = (double) ageMillis / state.getSettings().retentionMillis();
        double sizeUse = unreadShare * (double) history.getByteCount() / Math.max(1, limitBytes);
        retentionUse = Math.max(retentionUse, Math.max(ageUse, sizeUse));
      }
    }
    return new Lag(
        unreadCount,
        stream.countOffsets(
            partition, offset, stream.getCompleteOffset(partition, position.isReadable())),
        retentionUse);
  }

  private static long computeLimitBytes(
      SequencerState state, ResultStream stream, ResultHistory history) {
    return state.getResults().computeLimitBytes(computeTotalBytes(state), stream.getId(), history);
  }

  private static long computeTotalBytes(SequencerState state) {
    return state.getResults().computeTotalBytes(state.getSettings(), state.getMembership());
  }
}
