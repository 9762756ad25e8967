package dev.spillway.log.state.input;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ProducerKey.Kind;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;

/**
 * A writer of the {@link WatermarkModel} that sends its events in order, and retries within the
 * limits of docs/event-time.md. A <em>slow</em> one is identified, writes steadily, and takes up to
 * 30 s for a retry. Any other takes up to 8 s, and can pause or have no identity.
 */
final class ModelProducer {
  /** Whether its clock is within the watermark's delay, so that no event may become late. */
  final boolean isOnTime;

  private final WatermarkModel cluster;
  private final RandomGenerator random;
  private final Kind kind;
  private final int id;
  private final boolean isSlow;
  private final long clockLagMillis;
  private final long intervalMillis;
  private final double maxSpeed;
  private final long stopMillis;
  private final Deque<Long> eventTimes = new ArrayDeque<>();
  private int nodeId;
  private int sequence;
  private long nextEventMillis;
  private long nextAttemptMillis;

  /** The events that its link lets it send now. */
  private double sendableCount;

  /** The cluster's uptime at which it ends its retries, and sends to a node that responds. */
  private long retryDeadlineMillis;

  ModelProducer(WatermarkModel cluster, int id, RandomGenerator random, long startMillis) {
    this.cluster = cluster;
    this.id = id;
    this.random = random;
    kind = new Kind[] {Kind.KAFKA, Kind.SEQUENCED, Kind.KEYED, Kind.ANONYMOUS}[random.nextInt(4)];
    isSlow = id < 3 && (kind == Kind.KAFKA || kind == Kind.SEQUENCED) && random.nextBoolean();
    isOnTime = id < 3 || random.nextInt(4) > 0;
    clockLagMillis = isOnTime ? random.nextLong(500) : random.nextLong(3_000, 20_000);
    intervalMillis = random.nextBoolean() ? 100 : random.nextLong(100, 3_000);
    maxSpeed = random.nextBoolean() ? 1000 : random.nextDouble(1.5, 5);
    nextEventMillis = startMillis + (id < 3 ? 0 : random.nextLong(300_000));
    stopMillis =
        id == 0 || random.nextBoolean()
            ? Long.MAX_VALUE
            : nextEventMillis + random.nextLong(300_000);
    nodeId = random.nextInt(WatermarkModel.NODE_COUNT);
  }

  /** Returns the time of its first unsent event, or {@code defaultMillis}. */
  long getProgressMillis(long defaultMillis) {
    return eventTimes.isEmpty() ? defaultMillis : eventTimes.getFirst();
  }

  void runTick(long nowMillis) {
    if (nextEventMillis <= nowMillis && nowMillis < stopMillis) {
      createEvent(nowMillis);
    }
    if (eventTimes.isEmpty()) {
      return;
    }
    sendableCount =
        Math.min(
            Math.max(2, maxSpeed),
            sendableCount + maxSpeed * WatermarkModel.TICK_MILLIS / intervalMillis);
    if (cluster.uptimeMillis >= retryDeadlineMillis) {
      nodeId = cluster.findResponsiveNode();
      nextAttemptMillis = nowMillis;
    }
    if (nextAttemptMillis <= nowMillis && sendableCount >= 1) {
      sendBatch(nowMillis);
    }
  }

  private void createEvent(long nowMillis) {
    if (eventTimes.isEmpty()) {
      sendableCount = 1;
      retryDeadlineMillis = cluster.uptimeMillis + (isSlow ? 30_000 : 8_000);
      // It has had time to learn of a node that was lost earlier.
      nodeId = cluster.isDetectedAsLost(nodeId) ? cluster.findResponsiveNode() : nodeId;
    }
    eventTimes.add(nowMillis - clockLagMillis - cluster.upstreamLagMillis);
    // Once the table is idle, events from upstream are late without a fault.
    boolean pauses = !isSlow && cluster.upstreamLagMillis == 0 && random.nextInt(200) == 0;
    nextEventMillis = nowMillis + (pauses ? random.nextLong(60_000) : intervalMillis);
  }

  private void sendBatch(long nowMillis) {
    if (!cluster.isReachable(nodeId)) {
      nextAttemptMillis = nowMillis + random.nextLong(isSlow ? 60_000 : 8_000);
      nodeId = cluster.findResponsiveNode();
      return;
    }
    retryDeadlineMillis = cluster.uptimeMillis + (isSlow ? 30_000 : 8_000);
    ProducerKey key =
        kind == Kind.KEYED
            ? ProducerKey.forIdempotencyKey(id + "-" + sequence)
            : new ProducerKey(kind, kind == Kind.ANONYMOUS ? 0 : id, 0, sequence);
    BatchDescriptor batch = new BatchDescriptor(1, 0, key, 1, 0, 10);
    if (cluster.attemptBatch(batch, nodeId, kind != Kind.ANONYMOUS) == Status.REFUSED) {
      nextAttemptMillis = nowMillis + random.nextLong(isSlow ? 5_000 : 1_000);
      return;
    }
    long firstMillis = eventTimes.getFirst();
    long lastMillis = firstMillis;
    for (; !eventTimes.isEmpty() && sendableCount >= 1; sendableCount--) {
      lastMillis = eventTimes.removeFirst();
    }
    sequence++;
    cluster.commitEvents(this, firstMillis, lastMillis);
  }

  @Override
  public String toString() {
    return "%s producer %d (isSlow %s, intervalMillis %d, maxSpeed %.1f)"
        .formatted(kind, id, isSlow, intervalMillis, maxSpeed);
  }
}
