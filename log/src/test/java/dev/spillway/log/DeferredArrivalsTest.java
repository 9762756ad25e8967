package dev.spillway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.ProducerKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeferredArrivalsTest {
  private final List<Arrival> released = new ArrayList<>();
  private final DeferredArrivals deferred = new DeferredArrivals(released::add);
  private final CompletableFuture<Void> measurement = new CompletableFuture<>();
  private final Arrival first = createArrival(1, 0, 1);

  @Test
  void onlyTheSameProducersBatchesWaitAndTheyKeepTheirOrder() {
    Arrival second = createArrival(1, 1, 16 << 20);
    Arrival third = createArrival(1, 2, 16 << 20);
    deferred.hold(first, measurement);
    assertThat(deferred.tryHoldSuccessor(createArrival(2, 0, 1))).isFalse();
    assertThat(List.of(second, third)).allMatch(deferred::tryHoldSuccessor);
    assertThat(deferred.canHold(1)).isFalse();
    assertThat(deferred.canHold(2)).isTrue();
    assertThat(released).isEmpty();

    measurement.complete(null);
    assertThat(released).containsExactly(first, second, third);
    assertThat(deferred.canHold(1)).isTrue();
  }

  @Test
  void aBatchThatHasItsAnswerIsNotAppendedLater() {
    deferred.hold(first, measurement);
    deferred.rejectAll(AppendResult.reject(AppendResult.Status.UNAVAILABLE, "fenced"));
    measurement.complete(null);

    assertThat(first.result()).isDone();
    assertThat(released).isEmpty();
  }

  private static Arrival createArrival(long producerId, int sequence, int length) {
    ProducerKey key = ProducerKey.forKafka(producerId, (short) 0, sequence);
    return new Arrival(
        new ProducerBatch(1, 0, key, 1, 0, ByteBuffer.allocate(length)),
        new CompletableFuture<>(),
        0);
  }
}
