package dev.spillway.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerThrottleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int TARGET_RATE = 3000;
  private static final int LINGER_MILLIS = 20;
  private static final int SIMULATED_SECONDS = 3;

  private final ProducerThrottle throttle = new ProducerThrottle(TARGET_RATE, 0);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(ints = {70, 200, 550})
  void holdsTheRequestRateNearTheTarget(int producerCount) {
    simulateRequestRate(producerCount, 500);

    assertThat(simulateRequestRate(producerCount, 500))
        .isBetween(TARGET_RATE * 9 / 10, TARGET_RATE * 11 / 10);
  }

  @Test
  void limitsThePauseAndExemptsLargeRequests() {
    simulateRequestRate(5000, 500);

    assertThat(throttle.recordRequest(500, nowNanos))
        .isEqualTo(ProducerThrottle.MAX_THROTTLE_MILLIS);
    assertThat(throttle.recordRequest(16_000, nowNanos)).isZero();
  }

  @Test
  void stopsThrottlingBelowTheTarget() {
    simulateRequestRate(5000, 500);
    simulateRequestRate(50, 500);

    assertThat(throttle.recordRequest(500, nowNanos)).isZero();
  }

  @Test
  void doesNotCountLargeRequests() {
    simulateRequestRate(5000, 16_000);

    assertThat(throttle.recordRequest(500, nowNanos)).isZero();
  }

  /** Each producer sends again after its linger time or its pause, whichever is longer. */
  private int simulateRequestRate(int producerCount, int requestBytes) {
    long endNanos = nowNanos + SIMULATED_SECONDS * 1000 * MILLISECOND_NANOS;
    PriorityQueue<Long> sendTimes = new PriorityQueue<>();
    new Random(1)
        .longs(producerCount, nowNanos, nowNanos + LINGER_MILLIS * MILLISECOND_NANOS)
        .forEach(sendTimes::add);
    int requestCount = 0;
    for (; sendTimes.element() < endNanos; requestCount++) {
      nowNanos = sendTimes.remove();
      int pauseMillis = Math.max(LINGER_MILLIS, throttle.recordRequest(requestBytes, nowNanos));
      sendTimes.add(nowNanos + pauseMillis * MILLISECOND_NANOS);
    }
    return requestCount / SIMULATED_SECONDS;
  }
}
