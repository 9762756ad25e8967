package dev.spillway.dataflow.admission;

import dev.spillway.engine.BatchSize;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.log.state.Refusal;
import dev.spillway.log.state.Refusal.Cause;
import java.util.Optional;
import java.util.function.ToLongFunction;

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

  /** One table's load on one node, in a catalog of {@code tableCount} tables. */
  record TableLoad(int nodeId, int tableId, String tableName, int tableCount, MemoryUsage usage) {
    TableSize getSize() {
      return usage.getSize(tableId);
    }

    /**
     * Returns whether all tables exceed {@code limit} with {@code addedBytes} more, and this one is
     * at fault: it is the largest, or above an equal share. So a table can use what the others
     * leave, and the total stays within twice the limit.
     */
    private boolean exceeds(long limit, ToLongFunction<TableSize> measure, long addedBytes) {
      long ownBytes = measure.applyAsLong(getSize()) + addedBytes;
      return measure.applyAsLong(usage.getTotal()) + addedBytes > limit
          && (ownBytes > limit / tableCount
              || (ownBytes > 0 && ownBytes >= usage.computeMaximum(measure)));
    }

    private Optional<Refusal> refuse(Cause cause, String reason) {
      return Optional.of(Refusal.forOneNode(tableId, cause, "table " + tableName + ": " + reason));
    }
  }

  /**
   * Returns why every node should refuse the table. All nodes feed this node's window state, so
   * refusing here alone would not stop its growth.
   */
  Optional<Refusal> findOverload(TableLoad load, long diskQuotaBytes) {
    return findDiskRefusal(load, StateSize.ZERO, diskQuotaBytes)
        .or(() -> findStateRefusal(load))
        .map(refusal -> refusal.withClusterWide(true));
  }

  private Optional<Refusal> findStateRefusal(TableLoad load) {
    if (load.exceeds(maxMemoryBytes, TableSize::memoryBytes, 0)) {
      return load.refuse(
          Cause.MEMORY,
          "unfinished windows exceed the memory limit of %d bytes on node %d"
              .formatted(maxMemoryBytes, load.nodeId));
    }
    if (load.getSize().keyCount() > maxKeysPerWindow) {
      return load.refuse(
          Cause.KEYS,
          "an open window exceeds the limit of %d keys on node %d"
              .formatted(maxKeysPerWindow, load.nodeId));
    }
    if (load.getSize().largestTableBytes() > MAX_TABLE_BYTES) {
      return load.refuse(
          Cause.MEMORY,
          "an open window exceeds the memory limit of %d bytes per table on node %d"
              .formatted(MAX_TABLE_BYTES, load.nodeId));
    }
    return Optional.empty();
  }

  /** Returns why a batch, one of its records or one of its rows fits no node, however idle. */
  Optional<String> findOversizeReason(BatchSize size) {
    if (size.recordBytes() > TaskExecutor.MAX_RECORD_PARTIAL_BYTES) {
      return Optional.of(
          "one event of the batch adds more than the limit of %d bytes of window state; send smaller events"
              .formatted(TaskExecutor.MAX_RECORD_PARTIAL_BYTES));
    }
    if (size.rowBytes() > BatchSize.MAX_ROW_BYTES) {
      return Optional.of(
          "one result row of the batch could need %d bytes, above the limit of %d; send shorter strings or give the nodes more memory"
              .formatted(size.rowBytes(), BatchSize.MAX_ROW_BYTES));
    }
    return findOversizeReason(size.getReservation());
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
  Optional<Refusal> findLargeBatchRefusal(TableLoad load, StateSize size) {
    long limit = (long) (MAX_OVERSHOOT * TABLE_GROWTH_FACTOR * maxBatchStateBytes);
    return load.exceeds(
            limit, AdmissionLimits::computePeakBytes, TABLE_GROWTH_FACTOR * size.totalBytes())
        ? load.refuse(
            Cause.MEMORY,
            "a batch that could add %d bytes does not fit the memory limit of %d bytes on node %d now"
                .formatted(size.totalBytes(), maxMemoryBytes, load.nodeId))
        : Optional.empty();
  }

  /**
   * Returns why the results of all tables, and of a batch of {@code size}, might not fit the disks.
   * They would never commit, so no table may exceed the quota.
   */
  static Optional<Refusal> findDiskRefusal(TableLoad load, StateSize size, long diskQuotaBytes) {
    long byteCount = load.usage.getTotal().combine(TableSize.forReservation(size)).getDiskBytes();
    return byteCount > diskQuotaBytes
        ? load.refuse(
            Cause.DISK,
            "results could need %d bytes, above a node's disk quota of %d; send smaller batches or add disk space"
                .formatted(byteCount, diskQuotaBytes))
        : Optional.empty();
  }

  /** Returns why this node should admit nothing more until the table's input is aggregated. */
  Optional<Refusal> findReservationRefusal(TableLoad load) {
    TableSize size = load.getSize();
    if (size.reservedBytes() <= MIN_RESERVED_BYTES) {
      return Optional.empty();
    }
    if (load.exceeds(maxMemoryBytes, AdmissionLimits::computePeakBytes, 0)) {
      return load.refuse(
          Cause.MEMORY,
          "input that is not aggregated yet could exceed the memory limit of %d bytes on node %d"
              .formatted(maxMemoryBytes, load.nodeId));
    }
    if (size.largestTableBytes() + size.reservedBytes() > MAX_TABLE_BYTES) {
      return load.refuse(
          Cause.MEMORY,
          "input that is not aggregated yet could exceed the memory limit of %d bytes per table on node %d"
              .formatted(MAX_TABLE_BYTES, load.nodeId));
    }
    return Optional.empty();
  }

  private static long computePeakBytes(TableSize size) {
    return size.memoryBytes() + TABLE_GROWTH_FACTOR * size.reservedBytes();
  }

  /** {@code delayMillis} is how long the table's oldest window without a result has waited. */
  Optional<Refusal> findDelayRefusal(TableLoad load, long delayMillis) {
    return delayMillis > maxDelayMillis
        ? load.refuse(
            Cause.DELAY,
            "results are delayed by %d ms, above the limit of %d ms"
                .formatted(delayMillis, maxDelayMillis))
        : Optional.empty();
  }

  /**
   * Returns why a table whose input takes this node {@code backlogMillis} should get no more.
   *
   * @param isRecovering whether its windows were recently past the delay limit
   */
  Optional<Refusal> findBacklogRefusal(TableLoad load, long backlogMillis, boolean isRecovering) {
    return backlogMillis > (isRecovering ? RECOVERY_BACKLOG_SHARE : BACKLOG_SHARE) * maxDelayMillis
        ? load.refuse(
            Cause.BACKLOG,
            "a backlog of %d ms would delay results past the limit of %d ms"
                .formatted(backlogMillis, maxDelayMillis))
        : Optional.empty();
  }
}
