package dev.spillway.worker;

import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.TaskTimes;
import dev.spillway.worker.protocol.WorkerMessage.LeaseChanged;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which router, besides the owner, may send tasks to a worker. Thread-safe.
 *
 * <p>The workers of a cluster serve its oldest input first, so that a router which lacks CPU time
 * does not fall behind the others. A request therefore names the arrival time of its input, which
 * the worker compares with that of the holder's last task.
 *
 * <ul>
 *   <li>The owner holds the lease by default, and gets it back with any task or request.
 *   <li>A router with much older input gets it at once.
 *   <li>Otherwise an idle worker lends it to the router with the oldest input. If that is much
 *       newer, the holder is behind and gets more time to send its next task.
 *   <li>A lease that a borrower leaves unused moves on.
 * </ul>
 *
 * <p>No change waits for a router's answer, so a stalled node holds no worker. The lease is
 * advisory: the {@link WorkerInbox} orders the tasks, whoever has sent them.
 *
 * <p>For example, the owner's task has input from 10 ms ago, and B asks with input from 300 ms ago.
 * Both are told that B has the lease, and B sends two tasks. The owner's next task takes the lease
 * back, and runs after them, because its input is newer.
 */
public final class WorkerLease {
  /** Covers a round trip and a busy main loop. */
  private static final long BORROWER_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Covers the round trip of a node that lacks CPU time. */
  private static final long LATE_HOLDER_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The inputs of routers that keep up differ by less than this. */
  private static final long SIGNIFICANT_AGE_MILLIS = 100;

  private static final double SAMPLE_DECAY = 0.8;
  private static final int MAX_SLOWDOWN_PERCENT = 1000;

  private final List<Request> requests = new ArrayList<>();
  private @Nullable Connection owner;
  private @Nullable Connection holder;
  private long holderInputMillis;
  private long lastUseNanos;
  private double recentElapsedNanos;
  private double recentCostNanos;

  private record Request(Connection router, long inputMillis, long arrivalNanos) {}

  /** An owner assumes the lease when it connects, so it gets no message. */
  public synchronized void setOwner(Connection router) {
    notifyHolder(false);
    owner = router;
    holder = router;
  }

  /** Notes a message when it arrives, which may be long before the worker handles it. */
  public synchronized void recordArrival(Connection router, RouterMessage message, long nowNanos) {
    if (message instanceof RouterMessage.RunTask task && !task.ranges().isEmpty()) {
      if (router.equals(owner) || router.equals(holder)) {
        grantLease(router, task.ranges().getFirst().arrivalMillis(), nowNanos);
      }
    } else if (message instanceof RouterMessage.RequestLease request && !router.equals(holder)) {
      if (router.equals(owner)) {
        grantLease(router, holderInputMillis, nowNanos);
      } else if (request.inputMillis() < holderInputMillis - SIGNIFICANT_AGE_MILLIS) {
        grantLease(router, request.inputMillis(), nowNanos);
      } else {
        removeRequests(router, nowNanos);
        requests.add(new Request(router, request.inputMillis(), nowNanos));
      }
    }
  }

  /** Notes the end of a task. Borrowers learn from these times how fast the worker's host is. */
  public synchronized void recordTask(TaskTimes times, long nowNanos) {
    lastUseNanos = nowNanos;
    recentElapsedNanos = SAMPLE_DECAY * recentElapsedNanos + (double) times.elapsedNanos();
    recentCostNanos = SAMPLE_DECAY * recentCostNanos + (double) times.costNanos();
  }

  /**
   * Passes the lease on if that is due. Call it whenever the worker has no message left to handle.
   *
   * @return the nanoseconds after which to call again without a message, or 0 for never
   */
  public synchronized long reassign(long nowNanos) {
    removeRequests(holder, nowNanos);
    Request oldest = null;
    for (Request request : requests) {
      oldest = oldest == null || request.inputMillis < oldest.inputMillis ? request : oldest;
    }
    if (owner == null || (oldest == null && !isLent())) {
      return 0;
    }
    boolean isHolderLate =
        oldest == null || oldest.inputMillis > holderInputMillis + SIGNIFICANT_AGE_MILLIS;
    long idleNanos = isHolderLate ? LATE_HOLDER_IDLE_NANOS : isLent() ? BORROWER_IDLE_NANOS : 0;
    if (nowNanos - lastUseNanos < idleNanos) {
      return lastUseNanos + idleNanos - nowNanos;
    }
    if (oldest == null) {
      grantLease(owner, holderInputMillis, nowNanos);
      return 0;
    }
    grantLease(oldest.router, oldest.inputMillis, nowNanos);
    return BORROWER_IDLE_NANOS;
  }

  private boolean isLent() {
    return holder != null && !holder.equals(owner);
  }

  /** Removes the request of {@code router}, and those that have timed out. */
  private void removeRequests(@Nullable Connection router, long nowNanos) {
    // A lambda would be linked at its first use, which delays a new worker's first task.
    for (var iterator = requests.iterator(); iterator.hasNext(); ) {
      Request request = iterator.next();
      if (request.router.equals(router)
          || nowNanos - request.arrivalNanos >= RouterMessage.RequestLease.TIMEOUT_NANOS) {
        iterator.remove();
      }
    }
  }

  private void grantLease(Connection router, long inputMillis, long nowNanos) {
    holderInputMillis = inputMillis;
    lastUseNanos = nowNanos;
    if (!router.equals(holder)) {
      removeRequests(router, nowNanos);
      notifyHolder(false);
      holder = router;
      notifyHolder(true);
    }
  }

  private void notifyHolder(boolean isGranted) {
    if (holder != null) {
      double percent = 100 * recentElapsedNanos / Math.max(1, recentCostNanos);
      int slowdownPercent = (int) Math.clamp(percent, 100, MAX_SLOWDOWN_PERCENT);
      holder.send(new LeaseChanged(isGranted, slowdownPercent).encode());
    }
  }
}
