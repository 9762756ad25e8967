package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseMemoryTest extends EndpointFixture {
  @Test
  void loadsGroupLagsForOneReaderAtATime() {
    var loadCount = new AtomicInteger();
    var peakLoadCount = new AtomicInteger();
    node.groupLagLoader =
        () -> {
          peakLoadCount.accumulateAndGet(loadCount.incrementAndGet(), Math::max);
          return CompletableFuture.supplyAsync(
              () -> {
                loadCount.decrementAndGet();
                return Map.of();
              },
              CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
        };
    var request = createRequest("/v1/consumer-groups").build();
    var responses =
        Stream.generate(() -> client.sendAsync(request, BodyHandlers.ofString())).limit(8).toList();

    assertThat(responses).allMatch(response -> response.join().body().equals("{\"lags\":[]}\n"));
    assertThat(peakLoadCount).hasValue(1);
  }
}
