package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.memory.MemoryUsage.TableUsage;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Refusal.Cause;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/**
 * The limits past which input is refused. They keep no state: a refusal ends as soon as its cause
 * does, so the accepted rate settles at the cluster's capacity. Each compares a measurement, so no
 * batch is judged by its content.
 */
public record AdmissionLimits(long maxDelayMillis, long maxMemoryBytes, long maxKeysPerWindow) {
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

  /** The time that a window has waited for less than this is mostly not its own work. */
  private static final long MIN_EXTRAPOLATED_DELAY_MILLIS = 2_000;

  /** One table's load on one node. */
  record TableLoad(int nodeId, int tableId, String tableName, MemoryUsage usage) {
    private Optional<Refusal> refuse(Cause cause, String reason) {
      return Optional.of(Refusal.forOneNode(tableId, cause, "table " + tableName + ": " + reason));
    }
  }

  /**
   * Returns why every node should refuse the table. All nodes feed this node's window state, so
   * refusing here alone would not stop its growth.
   */
  Optional<Refusal> findOverload(TableLoad load, long diskQuotaBytes) {
    return findDiskRefusal(load, diskQuotaBytes)
        .or(() -> findStateRefusal(load))
        .map(refusal -> refusal.withClusterWide(true));
  }

  private Optional<Refusal> findStateRefusal(TableLoad load) {
    TableUsage usage = load.usage.getTableUsage(load.tableId);
    if (load.usage.isExceededBy(load.tableId, maxMemoryBytes, TableUsage::pinnedBytes)) {
      return load.refuse(
          Cause.MEMORY,
          "unfinished windows exceed the memory limit of %d bytes on node %d%s"
              .formatted(
                  maxMemoryBytes,
                  load.nodeId,
                  usage.hasFailedSpill() ? ", whose disk has no space for temporary files" : ""));
    }
    if (usage.keyCount() > maxKeysPerWindow) {
      return load.refuse(
          Cause.KEYS,
          "an open window exceeds the limit of %d keys on node %d"
              .formatted(maxKeysPerWindow, load.nodeId));
    }
    return Optional.empty();
  }

  /** Returns why the disks have no space for the results of the table's accepted input. */
  private static Optional<Refusal> findDiskRefusal(TableLoad load, long diskQuotaBytes) {
    Optional<String> pausedOutput = load.usage.findPausedOutput(load.tableId);
    if (pausedOutput.isPresent()) {
      return load.refuse(
          Cause.DISK,
          "the results of %s wait for disk space; add disk space or drop the view"
              .formatted(pausedOutput.get()));
    }
    return load.usage.isExceededBy(load.tableId, diskQuotaBytes, TableUsage::getRowBytes)
        ? load.refuse(
            Cause.DISK,
            "unfinished windows hold %d bytes on node %d, whose disk quota is %d; add disk space"
                .formatted(
                    load.usage.getTableUsage(load.tableId).getRowBytes(),
                    load.nodeId,
                    diskQuotaBytes))
        : Optional.empty();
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
   * Returns why a table with spilled state should get no more input. Its cost is on the nodes and
   * their disks, which the router's backlog does not show. So the later input is taken to be as
   * slow as the oldest window without a result.
   *
   * @param delayMillis how long that window has waited
   * @param laterInputRatio the records after that window, per record in it
   */
  Optional<Refusal> findSpillRefusal(
      TableLoad load, long delayMillis, DoubleSupplier laterInputRatio) {
    if (load.usage.getTableUsage(load.tableId).spilledBytes() == 0
        || delayMillis < MIN_EXTRAPOLATED_DELAY_MILLIS) {
      return Optional.empty();
    }
    return findBacklogRefusal(
            load, (long) (delayMillis * (1 + laterInputRatio.getAsDouble())), false)
        .map(refusal -> refusal.withClusterWide(true));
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
