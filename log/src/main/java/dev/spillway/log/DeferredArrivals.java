package dev.spillway.log;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.ProducerKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The batches whose size is being measured, and their producers' later batches, which must not
 * overtake them. Main loop only.
 */
final class DeferredArrivals {
  private static final int MAX_BATCH_COUNT = 512;
  private static final long MAX_BYTES = 32 << 20;

  private record Entry(Arrival arrival, CompletableFuture<?> measurement) {}

  private final Consumer<Arrival> releaseListener;
  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;

  DeferredArrivals(Consumer<Arrival> releaseListener) {
    this.releaseListener = releaseListener;
  }

  /** Past the limits, only a table without a batch here may add one. */
  boolean canHold(int tableId) {
    return (entries.size() < MAX_BATCH_COUNT && byteCount < MAX_BYTES)
        || entries.stream().noneMatch(entry -> entry.arrival.batch().tableId() == tableId);
  }

  void hold(Arrival arrival, CompletableFuture<?> measurement) {
    entries.add(new Entry(arrival, measurement));
    byteCount += arrival.batch().batch().remaining();
    var _ = measurement.thenRun(this::releaseMeasured);
  }

  /** Holds {@code arrival} if its producer has a batch here, and returns whether it did. */
  boolean tryHoldSuccessor(Arrival arrival) {
    ProducerKey key = arrival.batch().key();
    for (Entry entry : entries) {
      if (key.kind() != ProducerKey.Kind.ANONYMOUS
          && entry.arrival.batch().tableId() == arrival.batch().tableId()
          && entry.arrival.batch().key().producerId() == key.producerId()) {
        hold(arrival, entry.measurement);
        return true;
      }
    }
    return false;
  }

  void rejectAll(AppendResult outcome) {
    entries.forEach(entry -> entry.arrival.result().complete(outcome));
    entries.clear();
    byteCount = 0;
  }

  private void releaseMeasured() {
    for (var iterator = entries.iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.measurement.isDone()) {
        iterator.remove();
        byteCount -= entry.arrival.batch().batch().remaining();
        releaseListener.accept(entry.arrival);
      }
    }
  }
}
