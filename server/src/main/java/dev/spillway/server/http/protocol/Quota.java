package dev.spillway.server.http.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** A bounded amount that threads share without blocking. */
public final class Quota {
  private final long limit;
  private final AtomicLong usage = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  public Quota(long limit) {
    this.limit = limit;
  }

  public boolean tryAcquire(long amount) {
    if (usage.addAndGet(amount) <= limit) {
      return true;
    }
    release(amount);
    refusalCount.incrementAndGet();
    return false;
  }

  public void release(long amount) {
    usage.addAndGet(-amount);
  }

  long getLimit() {
    return limit;
  }

  public long getUsage() {
    return usage.get();
  }

  long getRefusalCount() {
    return refusalCount.get();
  }
}
