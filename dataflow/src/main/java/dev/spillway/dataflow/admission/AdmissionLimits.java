package dev.spillway.dataflow.admission;

import dev.spillway.engine.StateSize;
import dev.spillway.log.state.NodeReport;
import java.util.List;
import java.util.Optional;

/**
 * The limits past which input is refused. They keep no state: a refusal ends as soon as its cause
 * does, so the accepted rate settles at the cluster's capacity.
 *
 * @param maxBatchStateBytes the most window state that one batch may add
 */
public record AdmissionLimits(
    long maxDelayMillis, long maxMemoryBytes, long maxKeysPerWindow, long maxBatchStateBytes) {
  /**
   * The share of the delay limit that a router's backlog may take. The backlog responds at once to
   * a refusal, whereas a window's age keeps rising until the backlog is gone, so sustained overload
   * should meet this limit first.
   */
  private static final double BACKLOG_SHARE = 0.75;

  /**
   * The share just after windows were past the limit. Producers then send all that they have
   * buffered, capacity is overestimated, and a further failure would recompute the whole backlog.
   */
  private static final double RECOVERY_BACKLOG_SHARE = 0.25;

  /** Keeps a contribution below the size of the largest message between nodes. */
  static final long MAX_TABLE_BYTES = 768 << 20;

  /** The last batch that is admitted passes {@link #MAX_TABLE_BYTES} by at most this much. */
  private static final long MAX_BATCH_OUTPUT_BYTES = 250 << 20;

  /**
   * The last admitted batch may pass the memory limit by this factor, or the largest would starve.
   */
  private static final double MAX_OVERSHOOT = 1.25;

  /** So much may always be reserved, or a low limit would admit one small batch per window. */
  private static final int MIN_RESERVED_BYTES = 64 << 10;

  /** State takes up to twice its size in a table, whose arrays grow by doubling. */
  private static final int TABLE_GROWTH_FACTOR = 2;

  /**
   * Returns why every node should refuse input, or an empty string. All nodes feed this node's
   * tables, so refusing here alone would not stop their growth.
   */
  String findOverloadReason(int nodeId, TableSize tables) {
    if (tables.memoryBytes() > maxMemoryBytes) {
      return "unfinished windows exceed the memory limit of %d bytes on node %d"
          .formatted(maxMemoryBytes, nodeId);
    }
    if (tables.keyCount() > maxKeysPerWindow) {
      return "an open window exceeds the limit of %d keys on node %d"
          .formatted(maxKeysPerWindow, nodeId);
    }
    if (tables.largestTableBytes() > MAX_TABLE_BYTES) {
      return "an open window exceeds the memory limit of %d bytes per table on node %d"
          .formatted(MAX_TABLE_BYTES, nodeId);
    }
    return "";
  }

  /** Returns why a batch that can add {@code size} fits no node, however idle. */
  Optional<String> findOversizeReason(StateSize size) {
    if (size.totalBytes() > maxBatchStateBytes) {
      return Optional.of(
          "the batch could add %d bytes of window state, above the limit of %d; send smaller batches or give the nodes more memory"
              .formatted(size.totalBytes(), maxBatchStateBytes));
    }
    if (size.largestOutputBytes() > MAX_BATCH_OUTPUT_BYTES) {
      return Optional.of(
          "the batch could add %d bytes of window state to one view, above the limit of %d; send smaller batches"
              .formatted(size.largestOutputBytes(), MAX_BATCH_OUTPUT_BYTES));
    }
    return Optional.empty();
  }

  /** Returns why a batch of {@code size} must wait, although a smaller one would be admitted. */
  Optional<String> findLargeBatchReason(int nodeId, TableSize tables, StateSize size) {
    long byteCount =
        tables.memoryBytes() + TABLE_GROWTH_FACTOR * (tables.reservedBytes() + size.totalBytes());
    return byteCount <= MAX_OVERSHOOT * TABLE_GROWTH_FACTOR * maxBatchStateBytes
        ? Optional.empty()
        : Optional.of(
            "a batch that could add %d bytes does not fit the memory limit of %d bytes on node %d now"
                .formatted(size.totalBytes(), maxMemoryBytes, nodeId));
  }

  /** Returns why the results of {@code tables} might not fit the disks, and so never commit. */
  static Optional<String> findDiskReason(TableSize tables, long diskQuotaBytes) {
    return tables.getDiskBytes() <= diskQuotaBytes
        ? Optional.empty()
        : Optional.of(
            "results could need %d bytes, above a node's disk quota of %d; send smaller batches or add disk space"
                .formatted(tables.getDiskBytes(), diskQuotaBytes));
  }

  /** Returns why this node should admit nothing more until its input is aggregated. */
  Optional<String> findReservationReason(int nodeId, TableSize tables) {
    long reservedBytes = tables.reservedBytes();
    if (reservedBytes <= MIN_RESERVED_BYTES) {
      return Optional.empty();
    }
    if (tables.memoryBytes() + TABLE_GROWTH_FACTOR * reservedBytes > maxMemoryBytes) {
      return Optional.of(
          "input that is not aggregated yet could exceed the memory limit of %d bytes on node %d"
              .formatted(maxMemoryBytes, nodeId));
    }
    if (tables.largestTableBytes() + reservedBytes > MAX_TABLE_BYTES) {
      return Optional.of(
          "input that is not aggregated yet could exceed the memory limit of %d bytes per table on node %d"
              .formatted(MAX_TABLE_BYTES, nodeId));
    }
    return Optional.empty();
  }

  /**
   * Returns why this node should refuse input.
   *
   * @param windowDelayMillis how long ago the oldest window without a result ended
   * @param backlogMillis the time that this node's router needs for its queued input
   * @param reports the latest report of every live node, this one included
   */
  Optional<String> findRefusalReason(
      long windowDelayMillis, long backlogMillis, List<NodeReport> reports) {
    for (NodeReport report : reports) {
      if (!report.overloadReason().isEmpty()) {
        return Optional.of(report.overloadReason());
      }
    }
    if (windowDelayMillis > maxDelayMillis) {
      return Optional.of(
          "results are delayed by %d ms, above the limit of %d ms"
              .formatted(windowDelayMillis, maxDelayMillis));
    }
    return findBacklogReason(backlogMillis, false);
  }

  /**
   * Returns why a router that needs {@code backlogMillis} for its input should get no more.
   *
   * @param isRecovering whether windows were recently past the delay limit
   */
  Optional<String> findBacklogReason(long backlogMillis, boolean isRecovering) {
    return backlogMillis > (isRecovering ? RECOVERY_BACKLOG_SHARE : BACKLOG_SHARE) * maxDelayMillis
        ? Optional.of(
            "a backlog of %d ms would delay results past the limit of %d ms"
                .formatted(backlogMillis, maxDelayMillis))
        : Optional.empty();
  }
}
