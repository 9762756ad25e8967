package dev.spillway.server.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.StoredValues;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ProduceResponseData;

/**
 * kafkajs moves messages without a key to the next partitions at each attempt, so their retry
 * equals a second send of the same values. Only the sequence of the first partition tells them
 * apart. A request that may be such a retry therefore gets retriable errors until it has rotated
 * back there. See journal/w11-kafkajs-send-across-partitions.md. One per connection, on its event
 * loop.
 */
final class RepartitionedRetries {
  /** A client is assumed to receive a response that takes less, unless it then reconnects. */
  private static final Duration MIN_CLIENT_TIMEOUT = Duration.ofSeconds(1);

  /** A failed attempt at another node and kafkajs's first backoff, of 240 ms, take longer. */
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

  /** Below the idle timeout, after which a client reconnects without any failure. */
  private static final Duration MAX_RETRY_AGE = Duration.ofMinutes(9);

  private static final long NOT_MOVED = -1;
  private static final int MAX_REFUSAL_COUNT = 4096;
  private static final AttributeKey<RepartitionedRetries> ATTRIBUTE =
      AttributeKey.valueOf(RepartitionedRetries.class, "instance");

  private record Producer(int tableId, long producerId) {}

  /** Hashes of the partitions and values of the requests refused since the last accepted one. */
  private final Set<Integer> refusedLayouts = new HashSet<>();

  private final NodeService node;
  private CompletableFuture<?> latestCheck = completedFuture(true);

  /** Whether the latest request succeeded within {@link #MIN_CLIENT_TIMEOUT}. */
  private CompletableFuture<Boolean> latestOutcome = completedFuture(false);

  private CompletableFuture<?> latestResponse = latestOutcome;
  private long latestArrivalNanos;

  /** The commit time of the latest such request. The client does not retry it or an earlier one. */
  private volatile long confirmedMillis;

  private RepartitionedRetries(NodeService node) {
    this.node = node;
  }

  static RepartitionedRetries getOrCreate(NodeService node, Request request) {
    Attribute<RepartitionedRetries> attribute = request.getSession().getAttribute(ATTRIBUTE);
    if (attribute.get() == null) {
      attribute.set(new RepartitionedRetries(node));
    }
    return attribute.get();
  }

  /**
   * Tells {@code submitter} whether to append {@code batches}, in the order of the requests.
   *
   * @param response completes after {@code submitter} has run
   */
  void checkRequest(
      Request request,
      List<ProducerBatch> batches,
      CompletableFuture<ProduceResponseData> response,
      Consumer<Boolean> submitter) {
    long arrivalNanos = System.nanoTime();
    boolean isConfirmed =
        latestOutcome.getNow(!latestResponse.isDone())
            && arrivalNanos - latestArrivalNanos < MIN_RETRY_DELAY.toNanos();
    if (isConfirmed && latestCheck.isDone()) {
      submitter.accept(true);
    } else {
      CompletableFuture<?> predecessor = isConfirmed ? latestCheck : latestOutcome;
      latestCheck =
          predecessor
              .thenComposeAsync(
                  _ -> isConfirmed ? completedFuture(NOT_MOVED) : findMovedValues(batches),
                  request.getEventLoop())
              .handleAsync(
                  (storedMillis, failure) ->
                      failure == null ? acceptLayout(storedMillis, batches) : refuseUnchecked(),
                  request.getEventLoop())
              .thenAccept(
                  isAccepted -> submitter.accept(isAccepted && request.getSession().isOpen()))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      response.completeExceptionally(failure);
                    }
                  });
    }
    latestArrivalNanos = arrivalNanos;
    latestResponse = response;
    latestOutcome =
        response.handle((data, failure) -> failure == null && confirmResponse(data, arrivalNanos));
  }

  /** The request may have been in its first partitions, so a repeated layout proves nothing. */
  private boolean refuseUnchecked() {
    refusedLayouts.clear();
    return false;
  }

  private boolean confirmResponse(ProduceResponseData response, long arrivalNanos) {
    var partitions =
        response.responses().stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .toList();
    if (System.nanoTime() - arrivalNanos >= MIN_CLIENT_TIMEOUT.toNanos()
        || partitions.stream().anyMatch(partition -> partition.errorCode() != 0)) {
      return false;
    }
    confirmedMillis =
        partitions.stream().mapToLong(partition -> partition.logAppendTimeMs()).max().orElse(0);
    return true;
  }

  /**
   * Messages with a key or a partition repeat their layout at once, and others after a rotation.
   */
  private boolean acceptLayout(long storedMillis, List<ProducerBatch> batches) {
    int layout =
        batches.stream()
            .map(
                batch ->
                    Objects.hash(
                        storedMillis, batch.tableId(), batch.partition(), batch.valueDigest()))
            .toList()
            .hashCode();
    if (storedMillis != NOT_MOVED
        && refusedLayouts.size() < MAX_REFUSAL_COUNT
        && refusedLayouts.add(layout)) {
      return false;
    }
    refusedLayouts.clear();
    return true;
  }

  /** Returns the commit time of stored values that are now in other partitions, or NOT_MOVED. */
  private CompletableFuture<Long> findMovedValues(List<ProducerBatch> batches) {
    Map<Producer, List<ProducerBatch>> batchesByProducer =
        batches.stream()
            .collect(
                Collectors.groupingBy(
                    batch -> new Producer(batch.tableId(), batch.key().producerId())));
    long expiredMillis =
        refusedLayouts.isEmpty() ? node.getClusterTimeMillis() - MAX_RETRY_AGE.toMillis() : 0;
    long settledMillis = Math.max(expiredMillis, confirmedMillis);
    CompletableFuture<Long> storedMillis = completedFuture(NOT_MOVED);
    for (var entry : batchesByProducer.entrySet()) {
      storedMillis =
          storedMillis.thenCombine(
              node.getLatestValues(entry.getKey().tableId(), entry.getKey().producerId()),
              (earlierMillis, stored) ->
                  stored.stream()
                      .filter(values -> hasMoved(values, entry.getValue()))
                      .mapToLong(StoredValues::arrivalMillis)
                      .filter(millis -> millis > settledMillis)
                      .reduce(earlierMillis, Math::max));
    }
    return storedMillis;
  }

  private static boolean hasMoved(StoredValues stored, List<ProducerBatch> batches) {
    List<Integer> partitions =
        batches.stream()
            .filter(batch -> batch.valueDigest() == stored.valueDigest())
            .map(ProducerBatch::partition)
            .toList();
    return !partitions.isEmpty() && !partitions.contains(stored.partition());
  }
}
