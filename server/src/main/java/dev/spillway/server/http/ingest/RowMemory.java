package dev.spillway.server.http.ingest;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Limits the long rows that are decoded and not yet sent to their clients. Thread-safe. */
final class RowMemory {
  /** Shorter rows are bounded by the number of reads, and by the memory of connections. */
  private static final int MAX_UNCOUNTED_BYTES = 8 << 10;

  private final int limitBytes;
  private final Semaphore freeBytes;

  RowMemory(long limitBytes) {
    this.limitBytes = Math.clamp(limitBytes, 1, Integer.MAX_VALUE);
    freeBytes = new Semaphore(this.limitBytes, true);
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The memory of one read. A row above the limit is sent alone. */
  final class Reservation {
    private int grantedBytes;
    private int deniedBytes;
    private boolean isReleased;

    /** Returns whether a row of {@code rowBytes} may be decoded. It overtakes no waiting read. */
    synchronized boolean tryReserve(int rowBytes) {
      int neededBytes = Math.min(rowBytes, limitBytes);
      if (rowBytes <= MAX_UNCOUNTED_BYTES || neededBytes <= grantedBytes) {
        return true;
      }
      if (isReleased
          || freeBytes.hasQueuedThreads()
          || !freeBytes.tryAcquire(neededBytes - grantedBytes)) {
        deniedBytes = neededBytes;
        return false;
      }
      grantedBytes = neededBytes;
      return true;
    }

    synchronized boolean isDenied() {
      return deniedBytes > grantedBytes;
    }

    synchronized boolean isGranted() {
      return grantedBytes > 0;
    }

    /** Blocks until the denied size is granted. Returns false after {@code timeoutNanos}. */
    boolean awaitGrant(long timeoutNanos) throws InterruptedException {
      int neededBytes;
      synchronized (this) {
        neededBytes = deniedBytes;
        freeBytes.release(grantedBytes);
        grantedBytes = 0;
      }
      if (!freeBytes.tryAcquire(neededBytes, timeoutNanos, TimeUnit.NANOSECONDS)) {
        return false;
      }
      synchronized (this) {
        grantedBytes += neededBytes;
      }
      return true;
    }

    /** Idempotent. It must not be called during {@link #awaitGrant}. */
    synchronized void release() {
      isReleased = true;
      freeBytes.release(grantedBytes);
      grantedBytes = 0;
    }
  }
}
