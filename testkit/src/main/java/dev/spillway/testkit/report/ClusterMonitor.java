package dev.spillway.testkit.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Samples {@code /v1/status} of any node and {@code /metrics} of every node during a run. A node
 * that does not answer is skipped. Thread-safe.
 */
public final class ClusterMonitor implements AutoCloseable {
  private static final long STATUS_INTERVAL_MILLIS = 200;

  /** Bounds what is lost of the counters of a node that is killed. */
  private static final long METRICS_INTERVAL_MILLIS = 5000;

  private static final ObjectMapper JSON = new ObjectMapper();

  /** The cluster-wide state at a time on the run's clock. */
  public record StatusSample(long micros, int workerCount, boolean isReshaped) {}

  private final Target target;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("monitor").factory());
  private final List<StatusSample> samples = new ArrayList<>();
  private final CounterTotals counters = new CounterTotals();
  private int statusNodeIndex;

  public ClusterMonitor(Target target) {
    this.target = target;
  }

  private void scrapeMetrics() {
    synchronized (counters) {
      for (int index = 0; index < target.httpAddresses().size(); index++) {
        Optional<String> text = fetchBody(index, "/metrics");
        if (text.isPresent()) {
          counters.addScrape(index, text.get());
        }
      }
    }
  }

  /** Samples the status from now on, and counts the metrics from {@code countFromMicros}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks handle their failures.
  public void start(RunClock clock, long countFromMicros) {
    if (!target.httpAddresses().isEmpty()) {
      executor.scheduleWithFixedDelay(
          () -> sampleStatus(clock), 0, STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      executor.scheduleWithFixedDelay(
          this::scrapeMetrics,
          (countFromMicros - clock.getMicros()) / 1000,
          METRICS_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  public synchronized List<StatusSample> getSamples() {
    return List.copyOf(samples);
  }

  public synchronized OptionalInt findLatestWorkerCount() {
    return samples.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(samples.getLast().workerCount());
  }

  /** Returns the increase of each counter series until now, summed over the nodes. */
  public SortedMap<String, Double> readCounterIncreases() {
    scrapeMetrics();
    synchronized (counters) {
      return counters.getIncreases();
    }
  }

  private void sampleStatus(RunClock clock) {
    Optional<StatusSample> sample =
        fetchBody(statusNodeIndex, "/v1/status").flatMap(body -> parseStatus(body, clock));
    if (sample.isEmpty()) {
      statusNodeIndex++;
      return;
    }
    synchronized (this) {
      samples.add(sample.get());
    }
  }

  private static Optional<StatusSample> parseStatus(String body, RunClock clock) {
    try {
      JsonNode status = JSON.readTree(body);
      return Optional.of(
          new StatusSample(
              clock.getMicros(),
              status.required("worker_count").asInt(),
              status.required("plan").asText().equals("burst")));
    } catch (IOException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private Optional<String> fetchBody(int nodeIndex, String path) {
    try {
      HttpResponse<String> response =
          client.send(
              target.createHttpRequest(nodeIndex, path).build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.shutdownNow();
  }
}
