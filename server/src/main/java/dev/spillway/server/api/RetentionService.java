package dev.spillway.server.api;

import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads and changes the retention of results. Threads are as in {@link NodeService}. */
public interface RetentionService {
  /**
   * What is retained of one view, of the receipts, or of one table's dead letters.
   *
   * @param name of the view, or for dead letters of the table
   * @param limitBytes the size to which it can grow while the others keep theirs
   * @param startMillis the start of the oldest window
   */
  record Usage(int streamId, String name, long byteCount, long limitBytes, long startMillis) {}

  /** {@code limitBytes} is the size limit in effect, configured or derived from the disks. */
  record Status(ClusterSettings settings, long limitBytes, List<Usage> usages) {}

  /** A topic for which a consumer group has committed offsets. */
  record Subscription(String groupId, String topicName) {}

  /**
   * The next offset that a consumer reads.
   *
   * @param isReadable is as for {@link ResultStreams#fetch}
   */
  record Position(int streamId, int partition, long offset, Predicate<String> isReadable) {}

  /**
   * How far a consumer is behind.
   *
   * @param lostCount the offsets from its position to past the latest deleted row that it may read
   * @param retentionUse the larger of its oldest unread row's age and its unread rows' size, each
   *     as a fraction of its limit. Rows are deleted at 1
   */
  record Lag(long rowCount, long lostCount, double retentionUse) {}

  CompletableFuture<Status> getStatus();

  /** Completes once this node has applied {@code change}. */
  CompletableFuture<?> setRetention(Command.SetRetention change, Precondition precondition);

  /** Leaves out positions whose stream or partition does not exist. */
  CompletableFuture<Map<Position, Lag>> computeLags(Collection<Position> positions);
}
