package dev.spillway.dataflow.routing.scheduling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.worker.protocol.ExecutorRole;
import java.util.List;

/**
 * Asks other routers' workers for their leases, while tasks wait that no executor here can take.
 * The worker decides, as {@link dev.spillway.worker.WorkerLease} describes. It does not answer a
 * request that it cannot grant, so after a round trip without an answer the next worker is asked.
 */
final class WorkerBorrower {
  private static final long MIN_ANSWER_TIMEOUT_NANOS = 5 * MILLISECOND;

  private final ExecutorPool pool;
  private int lastRequestIndex;

  WorkerBorrower(ExecutorPool pool) {
    this.pool = pool;
  }

  /** Returns whether some worker has not been asked yet, or may be about to answer. */
  boolean hasWorkerToBorrow(long nowNanos) {
    for (RemoteExecutor executor : pool.getExecutors()) {
      if (isBorrowable(executor)
          && !executor.hasLease()
          && executor.getLeaseWaitNanos(nowNanos) < getAnswerTimeoutNanos()) {
        return !hasUnusedWorker();
      }
    }
    return false;
  }

  /**
   * Asks the workers in turn, until {@code taskCount} of them may be about to answer.
   *
   * @param inputMillis the arrival time of the oldest input that waits
   */
  void requestLeases(long taskCount, long inputMillis, long nowNanos) {
    List<RemoteExecutor> executors = pool.getExecutors();
    long missingCount = hasUnusedWorker() ? 0 : taskCount;
    for (RemoteExecutor executor : executors) {
      long waitNanos = executor.getLeaseWaitNanos(nowNanos);
      boolean isAnswerDue = waitNanos >= 0 && waitNanos < getAnswerTimeoutNanos();
      missingCount -= executor.role == ExecutorRole.BORROWED && isAnswerDue ? 1 : 0;
    }
    for (int count = 0; count < executors.size() && missingCount > 0; count++) {
      lastRequestIndex = (lastRequestIndex + 1) % executors.size();
      RemoteExecutor executor = executors.get(lastRequestIndex);
      if (isBorrowable(executor) && executor.requestLease(inputMillis, nowNanos)) {
        missingCount--;
      }
    }
  }

  private static boolean isBorrowable(RemoteExecutor executor) {
    return executor.role == ExecutorRole.BORROWED && executor.hasReadyPlan();
  }

  private long getAnswerTimeoutNanos() {
    return Math.max(MIN_ANSWER_TIMEOUT_NANOS, pool.getRoundTripNanos());
  }

  /** While this router has a cold worker to spare, the other routers' idle ones are cold too. */
  private boolean hasUnusedWorker() {
    for (RemoteExecutor worker : pool.getExecutors()) {
      if (worker.isSurplus
          && worker.isCold()
          && worker.isIdle()
          && worker.hasLease()
          && worker.hasReadyPlan()) {
        return true;
      }
    }
    return false;
  }
}
