package dev.spillway.worker.launcher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.spillway.transport.Address;
import dev.spillway.worker.protocol.StartTimeouts;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the workers of a platform through the lists of their owners. Thread-safe.
 *
 * <p>A platform may not report a worker's end, and the worker cannot reach the launcher. Such a
 * <em>detached</em> worker has ended, and its key is revoked, when its live owner stops listing it.
 * If the owner is fenced or silent, the worker has {@link #ADOPTION_TIMEOUT_NANOS} to find another.
 */
final class PlatformWorkers {
  /** A worker leaves a silent owner after 3 s, and its next owner must admit it. */
  private static final long ADOPTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(6_000);

  private static final double START_TIME_DECAY = 0.9;

  private final int timeoutMillis;
  private final LongSupplier monotonicNanos;
  private final Map<Long, Worker> workersById = new HashMap<>();

  /** The longest recent time from a start to its connection, or -1 before the first. */
  private long recentStartMillis = -1;

  private static final class Worker {
    final CompletableFuture<Void> end = new CompletableFuture<>();
    final long startNanos;
    long deadlineNanos;
    @Nullable Address owner;
    boolean isDetached;

    Worker(long startNanos, long deadlineNanos) {
      this.startNanos = startNanos;
      this.deadlineNanos = deadlineNanos;
    }
  }

  PlatformWorkers(int timeoutMillis, LongSupplier monotonicNanos) {
    this.timeoutMillis = timeoutMillis;
    this.monotonicNanos = monotonicNanos;
  }

  /** A launch is late after twice the recent start time, so a slow platform gets no duplicates. */
  synchronized StartTimeouts getStartTimeouts() {
    long lateMillis = recentStartMillis < 0 ? timeoutMillis / 2 : 2 * recentStartMillis;
    lateMillis = Math.max(StartTimeouts.DEFAULT.lateMillis(), lateMillis);
    return new StartTimeouts((int) Math.min(lateMillis, timeoutMillis), timeoutMillis);
  }

  /** Notes that the platform will be asked for {@code workerId} after {@code delayMillis}. */
  synchronized void addWorker(long workerId, long delayMillis) {
    long startNanos = monotonicNanos.getAsLong() + MILLISECONDS.toNanos(delayMillis);
    workersById.put(
        workerId, new Worker(startNanos, startNanos + MILLISECONDS.toNanos(timeoutMillis)));
  }

  /** Notes that the launcher has ended {@code workerId}. Only a platform can confirm that. */
  synchronized void removeWorker(long workerId) {
    Worker worker = workersById.get(workerId);
    if (worker != null) {
      worker.deadlineNanos = monotonicNanos.getAsLong();
      checkDeadline(worker);
      workersById.remove(workerId);
    }
  }

  /** Returns the platform's {@code handle} with an exit that also covers a detached worker. */
  synchronized WorkerHandle followWorker(long workerId, WorkerHandle handle) {
    Worker worker = workersById.get(workerId);
    if (worker == null) {
      return handle;
    }
    var _ =
        handle
            .exit()
            .whenCompleteAsync(
                (result, _) -> {
                  if (WorkerHandle.DETACHED.equals(result)) {
                    detachWorker(worker);
                  } else {
                    worker.end.complete(null);
                  }
                });
    return new WorkerHandle(worker.end, handle.terminator());
  }

  private synchronized void detachWorker(Worker worker) {
    worker.isDetached = true;
    checkDeadline(worker);
  }

  /** Notes that {@code node} owns exactly {@code workerIds}, of this and of other launchers. */
  synchronized void recordOwnedWorkers(Address node, boolean isNodeLive, Set<Long> workerIds) {
    long nowNanos = monotonicNanos.getAsLong();
    workersById.forEach(
        (workerId, worker) -> {
          if (isNodeLive && workerIds.contains(workerId)) {
            if (worker.owner == null) {
              long startMillis = NANOSECONDS.toMillis(nowNanos - worker.startNanos);
              recentStartMillis =
                  Math.max(startMillis, (long) (START_TIME_DECAY * (double) recentStartMillis));
            }
            worker.owner = node;
            worker.deadlineNanos = nowNanos + ADOPTION_TIMEOUT_NANOS;
          } else if (isNodeLive && node.equals(worker.owner)) {
            worker.deadlineNanos = nowNanos;
          }
        });
    checkDeadlines();
  }

  /** Ends the detached workers that are past their deadline. */
  synchronized void checkDeadlines() {
    workersById.values().forEach(this::checkDeadline);
  }

  private void checkDeadline(Worker worker) {
    if (worker.isDetached && monotonicNanos.getAsLong() - worker.deadlineNanos >= 0) {
      // Its listeners take other locks.
      var _ = worker.end.completeAsync(() -> null);
    }
  }
}
