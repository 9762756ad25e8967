package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.runAsync;

import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.AttributeKey;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Discards a commit that the network delivers after its client has closed the connection and
 * committed on a newer one. A group's member commits on one connection at a time. Without a member
 * id, another client can send the same bytes to reset offsets, so such a commit waits for the FIN
 * that follows an abandoned request. The Java client need not wait, because even its admin client
 * retries a rejected commit. Thread-safe.
 */
final class CommitOrder {
  private static final long CLOSE_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_KEY_COUNT = 65_536;

  /** A connection that has outlasted the timeout counts as opened at this time. */
  private static final AttributeKey<Long> CONFIRMED_NANOS =
      AttributeKey.valueOf(CommitOrder.class, "confirmedNanos");

  /** Hashes bound the size of a key. A collision costs a delay or a reconnection. */
  private record Key(int groupIdHash, int memberIdHash, StreamPartition partition) {}

  /** When the newest connection that has sent a commit was opened, in the order of last use. */
  private final SequencedMap<Key, Long> openNanosByKey = new LinkedHashMap<>();

  /** Runs {@code commit} unless it is abandoned. Call it on the event loop of {@code request}. */
  CompletableFuture<Errors> runCommit(
      Request request,
      OffsetCommitRequestData body,
      Set<StreamPartition> partitions,
      Supplier<CompletableFuture<Errors>> commit) {
    ClientSession session = request.getSession();
    long openNanos =
        Objects.requireNonNullElse(
            session.getAttribute(CONFIRMED_NANOS).get(), session.getOpenNanos());
    if (!session.getUser().canUseGroup(body.groupId())
        || recordConnection(body, partitions, openNanos)) {
      return commit.get();
    }
    if (!body.memberId().isEmpty() || session.getSoftwareName().equals("apache-kafka-java")) {
      request.disconnectAfterResponse();
      return completedFuture(Errors.NOT_COORDINATOR);
    }
    // The connection starts its next request only after this one's response.
    return runAsync(
            () -> session.getAttribute(CONFIRMED_NANOS).set(System.nanoTime()),
            delayedExecutor(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, request.getEventLoop()))
        .thenCompose(
            _ -> session.isOpen() ? commit.get() : completedFuture(Errors.NOT_COORDINATOR));
  }

  /** Returns false if a newer connection has committed one of {@code partitions} for the member. */
  private synchronized boolean recordConnection(
      OffsetCommitRequestData body, Set<StreamPartition> partitions, long openNanos) {
    boolean isNewest = true;
    for (StreamPartition partition : partitions) {
      var key = new Key(body.groupId().hashCode(), body.memberId().hashCode(), partition);
      long previousNanos = openNanosByKey.getOrDefault(key, openNanos);
      boolean isOlder = openNanos - previousNanos < 0;
      isNewest &= !isOlder;
      openNanosByKey.putLast(key, isOlder ? previousNanos : openNanos);
      if (openNanosByKey.size() > MAX_KEY_COUNT) {
        openNanosByKey.pollFirstEntry();
      }
    }
    return isNewest;
  }
}
