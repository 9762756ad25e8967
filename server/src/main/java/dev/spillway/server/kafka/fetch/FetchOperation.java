package dev.spillway.server.kafka.fetch;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.fetch.FetchMemory.Reservation;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;

/**
 * One long poll: reads its partitions at the start and after each publication, until there are
 * enough bytes, an error or a timeout. Its state belongs to the connection's event loop.
 */
final class FetchOperation {
  static final int MAX_RESPONSE_BYTES = 8 << 20;
  private static final int MAX_WAIT_MILLIS = 30_000;
  private static final int FIRST_VERSION_WITH_ZSTD = 10;
  private static final int FIRST_VERSION_WITH_READ_REPLICA = 11;
  private static final int FIRST_VERSION_WITH_LEADER = 12;

  /**
   * Older clients, such as kafka-python 2.0, fail on an empty batch and deliver a control record.
   */
  private static final int FIRST_VERSION_WITH_GAPS = 11;

  private final CompletableFuture<FetchResponseData> response = new CompletableFuture<>();
  private final NodeService node;
  private final MetadataCache cache;
  private final ResponseBudget budget;
  private final FetchMemory memory;
  private final int maxWaitMillis;
  private final int minBytes;
  private final int maxBytes;
  private final List<PartitionRead> partitions;
  private final EventLoop eventLoop;
  private final ClientSession session;
  private final boolean decompress;
  private final boolean canUseReadReplica;
  private final short version;
  private boolean reading;
  private boolean publishedDuringRead;
  private boolean timedOut;
  private boolean resultsDiscarded;

  FetchOperation(
      NodeService node,
      MetadataCache cache,
      ResponseBudget budget,
      FetchMemory memory,
      Request request,
      FetchRequestData body,
      List<PartitionRead> partitions) {
    this.node = node;
    this.cache = cache;
    this.budget = budget;
    this.memory = memory;
    this.maxWaitMillis = Math.clamp(body.maxWaitMs(), 0, MAX_WAIT_MILLIS);
    this.minBytes = body.minBytes();
    this.maxBytes = Math.clamp(body.maxBytes(), 1, MAX_RESPONSE_BYTES);
    this.partitions = partitions;
    this.eventLoop = request.getEventLoop();
    this.session = request.getSession();
    this.version = request.getVersion();
    this.decompress = version < FIRST_VERSION_WITH_ZSTD || !request.getSession().isModernClient();
    // librdkafka 2.0 sends no leader epoch, and keeps waiting for a read replica that has failed.
    this.canUseReadReplica =
        version >= FIRST_VERSION_WITH_READ_REPLICA
            && body.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> partition.currentLeaderEpoch() >= 0);
    if (version < FIRST_VERSION_WITH_GAPS) {
      partitions.forEach(PartitionRead::omitGaps);
    }
  }

  CompletableFuture<FetchResponseData> start(PublicationWaiters waiters) {
    Runnable waiter = () -> eventLoop.execute(this::readPartitions);
    partitions.forEach(partition -> waiters.add(partition.access.streamId(), waiter));
    Future<?> timeout = eventLoop.schedule(this::onTimeout, maxWaitMillis, TimeUnit.MILLISECONDS);
    var _ =
        response.whenComplete(
            (_, _) -> {
              timeout.cancel(false);
              partitions.forEach(partition -> waiters.remove(partition.access.streamId(), waiter));
            });
    readPartitions();
    return response;
  }

  private void readPartitions() {
    publishedDuringRead = reading;
    if (reading || response.isDone()) {
      return;
    }
    reading = true;
    int requestedBytes = partitions.stream().mapToInt(PartitionRead::getRequestedBytes).sum();
    int reservedBytes = session.reserveResponseBytes(requestedBytes);
    boolean isReduced = reservedBytes < requestedBytes;
    int partitionBytes = isReduced ? reservedBytes / partitions.size() : reservedBytes;
    if (canUseReadReplica) {
      ClusterMetadata metadata = cache.getMetadata();
      partitions.forEach(partition -> partition.selectOwner(metadata));
    }
    var reads =
        partitions.stream()
            .map(partition -> partition.read(node, partitionBytes, memory, decompress))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(reads)
            .thenRunAsync(() -> onReadsComplete(isReduced), eventLoop)
            // Queued behind the write of the response, which then counts as unsent.
            .whenCompleteAsync((_, _) -> session.releaseResponseBytes(reservedBytes), eventLoop);
  }

  private void onReadsComplete(boolean isReduced) {
    for (PartitionRead partition : partitions) {
      Optional<Reservation> denied = partition.findDeniedReservation();
      if (denied.isPresent()) {
        discardResults();
        awaitMemory(partition, denied.get());
        return;
      }
    }
    reading = false;
    long byteCount = partitions.stream().mapToLong(PartitionRead::getByteCount).sum();
    ClusterMetadata metadata = cache.getMetadata();
    if (timedOut
        || byteCount >= minBytes
        || (isReduced && byteCount > 0)
        || partitions.stream().anyMatch(partition -> partition.needsAnswer(metadata))) {
      sendResponse();
      return;
    }
    // A poll that waits for minBytes holds no memory. It reads again when it ends.
    discardResults();
    resultsDiscarded = byteCount > 0;
    if (publishedDuringRead) {
      readPartitions();
    }
  }

  /** Answers with the rows of {@code partition} alone, so that a waiting fetch holds no memory. */
  private void awaitMemory(PartitionRead partition, Reservation reservation) {
    CompletableFuture<Void> grant = reservation.acquire();
    var _ = response.whenComplete((_, _) -> grant.cancel(false));
    var _ = grant.thenRunAsync(() -> repeatRead(partition), eventLoop);
  }

  /** The first read's response bytes were released for the wait, so they are reserved again. */
  private void repeatRead(PartitionRead partition) {
    int reservedBytes = session.reserveResponseBytes(partition.getRequestedBytes());
    var _ =
        partition
            .repeatRead(node, reservedBytes, memory, decompress)
            .thenRunAsync(this::sendResponse, eventLoop)
            .whenCompleteAsync((_, _) -> session.releaseResponseBytes(reservedBytes), eventLoop);
  }

  private void discardResults() {
    for (PartitionRead partition : partitions) {
      partition.discardResult();
      partition.takeReservation().ifPresent(Reservation::release);
    }
  }

  private void onTimeout() {
    timedOut = true;
    if (resultsDiscarded) {
      readPartitions();
    } else if (!reading) {
      sendResponse();
    }
  }

  private void sendResponse() {
    try {
      if (!response.isDone()) {
        response.complete(createResponse());
      }
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
    // Queued behind the write of the response.
    eventLoop.execute(
        () ->
            partitions.forEach(
                partition -> partition.takeReservation().ifPresent(this::releaseAfterWrite)));
  }

  private void releaseAfterWrite(Reservation reservation) {
    if (reservation.isLarge()) {
      session.runAfterSending(reservation::release);
    } else {
      reservation.release();
    }
  }

  private FetchResponseData createResponse() {
    ClusterMetadata metadata = cache.getMetadata();
    int remainingBytes = maxBytes;
    var data = new FetchResponseData();
    List<FetchableTopicResponse> topics = data.responses();
    for (PartitionRead partition : partitions) {
      if (topics.isEmpty() || !topics.getLast().topic().equals(partition.topicName)) {
        topics.add(new FetchableTopicResponse().setTopic(partition.topicName));
      }
      if (canUseReadReplica && remainingBytes > 0) {
        partition.redirectIfOverBudget(metadata, budget);
      }
      var partitionData =
          partition.createResponse(
              remainingBytes > 0, decompress, version >= FIRST_VERSION_WITH_LEADER, metadata);
      remainingBytes -= partitionData.records().sizeInBytes();
      topics.getLast().partitions().add(partitionData);
    }
    return data;
  }
}
