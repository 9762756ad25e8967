package dev.spillway.server.kafka.fetch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.Leadership;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.command.Member;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.ResultStreams.FetchResult;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.kafka.fetch.FetchMemory.Reservation;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** One partition of a Fetch request, and the outcome of its latest read. */
final class PartitionRead {
  /**
   * No key has this prefix. Reading it is a barrier: the node first applies all earlier commits.
   */
  private static final String BARRIER_PREFIX = "kafka/barrier";

  private static final FetchResult NO_RESULT =
      new FetchResult(new OffsetRange(-1, -1), ByteBuffer.allocate(0));

  final String topicName;
  final StreamAccess access;
  private final int partition;
  private final int leaderEpoch;
  private final int requestedBytes;
  private long offset;

  /** The limit of the latest read. */
  private int maxBytes;

  private FetchResult result = NO_RESULT;
  private Errors error;
  private int readReplicaId = -1;

  /** The node to which the latest read leaves a large window, or -1 if it reads any window. */
  private int ownerId = -1;

  /** The memory that this partition holds. */
  private @Nullable Reservation reservation;

  /** The memory without which the latest read has no rows. */
  private @Nullable Reservation deniedReservation;

  private boolean isUnavailable;
  private boolean omitsGaps;

  /** {@code leaderEpoch} is the one that the consumer knows. */
  PartitionRead(
      String topicName,
      int partition,
      StreamAccess access,
      int leaderEpoch,
      long offset,
      int requestedBytes) {
    this.topicName = topicName;
    this.partition = partition;
    this.access = access;
    this.leaderEpoch = leaderEpoch;
    this.offset = offset;
    this.requestedBytes = requestedBytes;
    this.error = access.error();
  }

  /** Makes reads continue after a range of offsets without readable rows, and not report it. */
  void omitGaps() {
    omitsGaps = true;
  }

  /** Makes the next read skip a large window, if this node leads and another one has merged it. */
  void selectOwner(ClusterMetadata metadata) {
    ownerId = -1;
    if (metadata.isLocalStreamLeader()) {
      Member owner = metadata.getMergeOwner(access.streamId(), partition);
      ownerId = metadata.isLocal(owner) ? -1 : owner.nodeId();
    }
  }

  /** The outcome is visible to whatever depends on the returned future, which never fails. */
  CompletableFuture<?> read(
      NodeService node, int availableBytes, FetchMemory memory, boolean decompress) {
    maxBytes = Math.max(1, Math.min(requestedBytes, availableBytes));
    deniedReservation = null;
    if (!access.isGranted()) {
      return CompletableFuture.completedFuture(result);
    }
    Predicate<List<ByteBuffer>> admission = batches -> tryReserve(memory, batches, decompress);
    return fetchBatches(node, offset, admission)
        .thenCompose(first -> skipDroppedView(node, first, admission))
        .thenCompose(first -> confirmEndOffset(node, first, admission))
        .handle(
            (fetched, failure) -> {
              result = failure == null ? fetched : NO_RESULT;
              error = failure == null ? checkRange(fetched) : StreamAccess.toError(failure);
              isUnavailable = failure != null && failure.getCause() instanceof UnavailableException;
              boolean isSkipped =
                  error == Errors.NONE
                      && getByteCount() == 0
                      && deniedReservation == null
                      && offset < result.range().endOffset();
              readReplicaId = isSkipped ? ownerId : -1;
              return result;
            });
  }

  private boolean tryReserve(FetchMemory memory, List<ByteBuffer> batches, boolean decompress) {
    Reservation required = memory.createReservation(batches, decompress, maxBytes);
    if (reservation != null && reservation.byteCount() >= required.byteCount()) {
      return true;
    }
    takeReservation().ifPresent(Reservation::release);
    if (required.tryAcquire()) {
      reservation = required;
      return true;
    }
    // More rows may be published during the wait.
    deniedReservation =
        new Reservation(required.pool(), required.byteCount() + maxBytes, required.isLarge());
    return false;
  }

  Optional<Reservation> findDeniedReservation() {
    return Optional.ofNullable(deniedReservation);
  }

  /** Repeats the latest read, with the denied reservation, which the caller has acquired. */
  CompletableFuture<?> repeatRead(
      NodeService node, int availableBytes, FetchMemory memory, boolean decompress) {
    reservation = deniedReservation;
    return read(node, Math.min(maxBytes, availableBytes), memory, decompress);
  }

  /** The caller must release the reservation. */
  Optional<Reservation> takeReservation() {
    Optional<Reservation> taken = Optional.ofNullable(reservation);
    reservation = null;
    return taken;
  }

  int getRequestedBytes() {
    return requestedBytes;
  }

  void discardResult() {
    result = new FetchResult(result.range(), NO_RESULT.batches());
  }

  /**
   * Returns whether the consumer must learn of an error or a redirect at once. It would ask for
   * unavailable rows again without a pause.
   */
  boolean needsAnswer(ClusterMetadata metadata) {
    return (error != Errors.NONE && !isUnavailable)
        || readReplicaId >= 0
        || isLeaderOutdated(metadata);
  }

  /**
   * A consumer with the current epoch was sent here as to a read replica. One with a newer epoch
   * knows that this node leads before the node does.
   */
  private boolean isLeaderOutdated(ClusterMetadata metadata) {
    return !metadata.isServing()
        || (!metadata.isLocal(metadata.getStreamLeader())
            && leaderEpoch < metadata.getLeaderEpoch());
  }

  /** Replaces the rows by the id of the read replica, if this leader has no budget for them. */
  void redirectIfOverBudget(ClusterMetadata metadata, ResponseBudget budget) {
    if (getByteCount() > 0
        && metadata.isLocalStreamLeader()
        && !budget.tryAcquire(getByteCount(), System.nanoTime())) {
      Member replica = metadata.getReadReplica(access.streamId(), partition);
      if (!metadata.isLocal(replica)) {
        readReplicaId = replica.nodeId();
        discardResult();
      }
    }
  }

  int getByteCount() {
    return result.batches().remaining();
  }

  /** {@code includeRecords} is false once the response has reached its size limit. */
  PartitionData createResponse(
      boolean includeRecords, boolean decompress, boolean canNameLeader, ClusterMetadata metadata) {
    MemoryRecords records = MemoryRecords.EMPTY;
    if (includeRecords && getByteCount() > 0) {
      ByteBuffer batches = result.batches();
      // The conversion turns a batch without rows into a control record, which librdkafka commits.
      boolean isConverted = decompress || batches.remaining() == BatchFormat.HEADER_BYTES;
      records =
          MemoryRecords.readableRecords(
              isConverted ? BatchDecompressor.decompress(batches, maxBytes) : batches.slice());
    }
    var response = new PartitionData().setPartitionIndex(partition).setErrorCode(error.code());
    if (error == Errors.NONE && getByteCount() == 0 && isLeaderOutdated(metadata)) {
      response.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
      if (metadata.isServing() && canNameLeader) {
        response
            .currentLeader()
            .setLeaderId(metadata.getStreamLeader().nodeId())
            .setLeaderEpoch(metadata.getLeaderEpoch());
      }
    }
    return response
        .setPreferredReadReplica(readReplicaId)
        .setLogStartOffset(result.range().startOffset())
        .setHighWatermark(result.range().endOffset())
        .setLastStableOffset(result.range().endOffset())
        .setRecords(records);
  }

  private CompletableFuture<FetchResult> fetchBatches(
      NodeService node, long startOffset, Predicate<List<ByteBuffer>> admission) {
    long maxWindowRows = ownerId < 0 ? Long.MAX_VALUE : Leadership.MAX_SERVED_WINDOW_ROWS;
    return node.getResults()
        .fetch(
            access.streamId(),
            partition,
            startOffset,
            maxBytes,
            maxWindowRows,
            access::canRead,
            admission)
        .thenCompose(
            fetched ->
                fetched.isLost()
                    ? CompletableFuture.completedFuture(
                        new FetchResult(fetched.range(), NO_RESULT.batches(), true))
                    : DeletionNotices.reportGap(node.getResults(), access, startOffset, fetched))
        .thenCompose(
            fetched ->
                omitsGaps && fetched.batches().remaining() == BatchFormat.HEADER_BYTES
                    ? fetchBatches(
                        node,
                        MemoryRecords.readableRecords(fetched.batches().slice())
                            .firstBatch()
                            .nextOffset(),
                        admission)
                    : CompletableFuture.completedFuture(fetched));
  }

  /**
   * A consumer that had not finished a dropped view continues at the first row of the view with its
   * name, unless retention has deleted that. OFFSET_OUT_OF_RANGE would make it skip retained rows.
   */
  private CompletableFuture<FetchResult> skipDroppedView(
      NodeService node, FetchResult first, Predicate<List<ByteBuffer>> admission) {
    if (access.streamId() < 0
        || offset < 0
        || first.isLost()
        || offset >= first.range().startOffset()) {
      return CompletableFuture.completedFuture(first);
    }
    return node.getResults()
        .getInitialOffset(access.streamId(), partition)
        .thenCompose(
            initialOffset -> {
              if (initialOffset != first.range().startOffset()) {
                return CompletableFuture.completedFuture(first);
              }
              offset = initialOffset;
              if (offset == first.range().endOffset() && !omitsGaps) {
                // Without a row to move it, the consumer would never reach the end.
                return CompletableFuture.completedFuture(
                    new FetchResult(first.range(), BatchDecompressor.createGapMarker(offset - 1)));
              }
              return fetchBatches(node, offset, admission);
            });
  }

  /**
   * An offset past the end usually comes from a node that is ahead of this one. OFFSET_OUT_OF_RANGE
   * would make the consumer skip or repeat rows, so it needs proof that this node is current.
   */
  private CompletableFuture<FetchResult> confirmEndOffset(
      NodeService node, FetchResult first, Predicate<List<ByteBuffer>> admission) {
    return offset > first.range().endOffset()
        ? node.getValues(BARRIER_PREFIX).thenCompose(_ -> fetchBatches(node, offset, admission))
        : CompletableFuture.completedFuture(first);
  }

  private Errors checkRange(FetchResult fetched) {
    return fetched.isLost()
            || offset < fetched.range().startOffset()
            || offset > fetched.range().endOffset()
        ? Errors.OFFSET_OUT_OF_RANGE
        : Errors.NONE;
  }
}
