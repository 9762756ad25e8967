package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {2, 30_000})
  void reportsEveryLag(int groupCount) throws Exception {
    Map<Subscription, Lag> lags = new HashMap<>();
    for (int index = 1; index < groupCount; index++) {
      lags.put(new Subscription("abandoned-" + index, "sales"), new Lag(9, 9, 0));
    }
    lags.put(new Subscription("a \"slow\"\\\n", "sales"), new Lag(3, 0, 0.8));
    node.groupLagLoader = () -> CompletableFuture.completedFuture(lags);
    node.localLags = lags;

    HttpResponse<String> metrics =
        await()
            .atMost(Duration.ofSeconds(25))
            .until(() -> sendGet("/metrics"), response -> response.body().contains("abandoned-"));
    // The first response can overlap the first refresh.
    await()
        .atMost(Duration.ofSeconds(25))
        .until(
            () ->
                sendGet("/metrics")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith("spillway_consumer_group_"))
                    .count(),
            count -> count == 3L * groupCount);
    assertThat(sendGet("/metrics").body())
        .contains(
            "\nspillway_ready 1.0\n",
            "\nspillway_consumer_group_retention_use{group=\"a \\\"slow\\\"\\\\\\n\",topic=\"sales\"} 0.8\n");
    HttpResponse<String> groups = sendGet("/v1/consumer-groups");
    assertThat(parseSuccess(groups).path("lags")).hasSize(groupCount);
    assertThat(List.of(metrics, groups))
        .as("only a short response is in memory as a whole")
        .allMatch(
            response ->
                response.headers().firstValue("content-length").isPresent() == (groupCount == 2));
  }
}
