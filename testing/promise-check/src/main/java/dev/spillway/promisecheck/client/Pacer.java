package dev.spillway.promisecheck.client;

import dev.spillway.promisecheck.history.Workload;

/** Paces one producer's requests through alternating base load and bursts. */
final class Pacer {
  private static final int BURST_FACTOR = 15;
  private static final long MAX_LAG_MILLIS = 1000;

  private final Session session;
  private final double loadShare;
  private double dueMillis;

  Pacer(Session session, double loadShare) {
    this.session = session;
    this.loadShare = loadShare;
    dueMillis = (double) System.currentTimeMillis();
  }

  /** Waits until the next request is due. Returns false once the load has ended. */
  boolean awaitNextRequest() throws InterruptedException {
    long nowMillis = System.currentTimeMillis();
    RecordOptions options = session.options;
    long second =
        (nowMillis - session.startMillis) / 1000 % (options.baseSeconds + options.burstSeconds);
    double eventRate =
        loadShare * options.baseRate * (second < options.baseSeconds ? 1 : BURST_FACTOR);
    dueMillis =
        Math.max(dueMillis, (double) (nowMillis - MAX_LAG_MILLIS))
            + 1000 * Workload.EVENTS_PER_REQUEST / eventRate;
    Thread.sleep(Math.max(0, Math.min((long) dueMillis, session.getLoadEndMillis()) - nowMillis));
    return System.currentTimeMillis() < session.getLoadEndMillis();
  }
}
