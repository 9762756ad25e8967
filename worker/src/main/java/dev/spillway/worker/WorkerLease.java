package dev.spillway.worker;

import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.WorkerMessage.LeaseChanged;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which router may send tasks to a worker. The owner holds the lease by default. An idle
 * worker lends it to a router that asks, until the owner asks for it or the borrower leaves it
 * unused. No change waits for a router's answer, so a stalled node holds no worker. Thread-safe.
 *
 * <p>The lease is advisory: a task that crosses a revocation still runs.
 */
public final class WorkerLease {
  /** Covers a round trip and a busy main loop. */
  private static final long BORROWER_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Deque<Connection> requesters = new ArrayDeque<>();
  private @Nullable Connection owner;
  private @Nullable Connection holder;
  private long lastUseNanos;

  /** An owner assumes the lease when it connects, so it gets no message. */
  public synchronized void setOwner(Connection router) {
    revoke();
    owner = router;
    holder = router;
  }

  /** Queues a request. The owner's stops the borrower at once, even during a task. */
  public synchronized void request(Connection router) {
    if (router.equals(holder) || requesters.contains(router)) {
      return;
    }
    if (router.equals(owner)) {
      revoke();
      requesters.addFirst(router);
    } else {
      requesters.addLast(router);
    }
  }

  /** Notes the end of a task. */
  public synchronized void recordUse(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  /**
   * Passes the lease on if that is due. Call it whenever the worker has no message left to handle.
   *
   * @return the nanoseconds after which to call again without a message, or 0 for never
   */
  public synchronized long reassign(long nowNanos) {
    if (!isLent() || nowNanos - lastUseNanos >= BORROWER_IDLE_NANOS) {
      Connection next = requesters.isEmpty() ? owner : requesters.removeFirst();
      if (next != null && !next.equals(holder)) {
        revoke();
        holder = next;
        lastUseNanos = nowNanos;
        next.send(new LeaseChanged(true).encode());
      }
    }
    return isLent() ? lastUseNanos + BORROWER_IDLE_NANOS - nowNanos : 0;
  }

  private boolean isLent() {
    return holder != null && !holder.equals(owner);
  }

  private void revoke() {
    if (holder != null) {
      holder.send(new LeaseChanged(false).encode());
      holder = null;
    }
  }
}
