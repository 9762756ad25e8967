package dev.spillway.log;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.membership.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds Kafka batches that reached the sequencer before their predecessor, until that commits. When
 * a partition moves, the Java client sends to the new leader while its earlier batches are still in
 * flight on the old one. The buffer gives no outcome: each batch is appended again. Main loop only.
 * See journal/partition-moves.md.
 */
final class ReorderBuffer {
  /** Below the recommended request timeout, because a held batch delays later responses too. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final long MAX_BYTES = 32 << 20;

  /** Clients keep at most five batches of a partition in flight. */
  private static final int MAX_BATCHES_PER_STREAM = 8;

  /** The scope of a sequence number. */
  private record StreamId(long producerId, int epoch, int tableId, int partition) {
    StreamId(ProducerKey key, int tableId, int partition) {
      this(key.producerId(), key.epoch(), tableId, partition);
    }
  }

  private final Consumer<Arrival> releaseListener;

  /** Each list is non-empty and sorted by sequence. */
  private final Map<StreamId, List<Arrival>> arrivalsByStream = new LinkedHashMap<>();

  private Membership membership = Membership.EMPTY;
  private long byteCount;
  private long resumeNanos;

  ReorderBuffer(long nowNanos, Consumer<Arrival> releaseListener) {
    this.releaseListener = releaseListener;
    resumeNanos = nowNanos;
  }

  boolean isEmpty() {
    return arrivalsByStream.isEmpty();
  }

  /** Returns whether {@code arrival}, whose predecessor is missing, is now held. */
  boolean tryHold(Arrival arrival, long nowNanos) {
    int length = arrival.batch().batch().remaining();
    if (arrival.batch().key().kind() != ProducerKey.Kind.KAFKA
        || arrival.result().isDone()
        || isExpired(arrival, nowNanos)
        || byteCount + length > MAX_BYTES) {
      return false;
    }
    List<Arrival> arrivals =
        arrivalsByStream.computeIfAbsent(getStreamId(arrival), _ -> new ArrayList<>());
    if (arrivals.size() == MAX_BATCHES_PER_STREAM) {
      return false;
    }
    arrivals.add(arrival);
    arrivals.sort(Comparator.comparingInt(ReorderBuffer::getSequence));
    byteCount += length;
    return true;
  }

  /** Holds a new arrival that would overtake a held batch, and returns whether it did. */
  boolean tryHoldSuccessor(Arrival arrival, long nowNanos) {
    List<Arrival> arrivals = isEmpty() ? null : arrivalsByStream.get(getStreamId(arrival));
    return arrivals != null
        && getSequence(arrival) > getSequence(arrivals.getFirst())
        && tryHold(arrival, nowNanos);
  }

  /** Releases the batches that follow {@code committed} without a gap. */
  void releaseSuccessors(BatchDescriptor committed) {
    var streamId = new StreamId(committed.key(), committed.tableId(), committed.partition());
    List<Arrival> arrivals = arrivalsByStream.get(streamId);
    if (arrivals == null) {
      return;
    }
    int nextSequence = committed.key().getNextSequence(committed.recordCount());
    while (!arrivals.isEmpty() && getSequence(arrivals.getFirst()) <= nextSequence) {
      Arrival arrival = arrivals.removeFirst();
      nextSequence = arrival.batch().key().getNextSequence(arrival.batch().recordCount());
      releaseArrival(arrival);
    }
    if (arrivals.isEmpty()) {
      arrivalsByStream.remove(streamId);
    }
  }

  void releaseExpired(long nowNanos) {
    for (List<Arrival> arrivals : arrivalsByStream.values()) {
      List<Arrival> expired = arrivals.stream().filter(held -> isExpired(held, nowNanos)).toList();
      arrivals.removeAll(expired);
      expired.forEach(this::releaseArrival);
    }
    arrivalsByStream.values().removeIf(List::isEmpty);
  }

  /**
   * Suspends holding if an incarnation has been fenced or has become silent since the last call.
   */
  void followMembership(Membership current, long nowNanos) {
    if (current.getEpoch() != membership.getEpoch()
        && membership.getResponsiveMembers().stream()
            .anyMatch(
                member ->
                    current
                        .findByIncarnation(member.incarnation())
                        .filter(Member::isResponsive)
                        .isEmpty())) {
      suspendHolding(nowNanos);
    }
    membership = current;
  }

  /**
   * Holds nothing for one timeout. A refusal or a failed node leaves gaps that only the client can
   * close, and it may not resend before the held batches are answered.
   */
  void suspendHolding(long nowNanos) {
    resumeNanos = nowNanos + TIMEOUT_NANOS;
  }

  private boolean isExpired(Arrival arrival, long nowNanos) {
    return nowNanos - arrival.nanos() >= TIMEOUT_NANOS || nowNanos - resumeNanos < 0;
  }

  private void releaseArrival(Arrival arrival) {
    byteCount -= arrival.batch().batch().remaining();
    releaseListener.accept(arrival);
  }

  private static StreamId getStreamId(Arrival arrival) {
    ProducerBatch batch = arrival.batch();
    return new StreamId(batch.key(), batch.tableId(), batch.partition());
  }

  private static int getSequence(Arrival arrival) {
    return arrival.batch().key().sequence();
  }
}
