package dev.spillway.testkit.report;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.RateProfile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Samples {@code /v1/status} of any node and {@code /metrics} and {@code /v1/timeline} of every
 * node during a run. A node that does not answer is skipped. Thread-safe.
 */
public final class ClusterMonitor implements AutoCloseable {
  private static final long STATUS_INTERVAL_MILLIS = 200;

  /** Bounds what is lost of a killed node's counters. In a burst, the interval is 1 s. */
  private static final long NORMAL_SCRAPE_INTERVAL_SECONDS = 5;

  /** Where in a window the metrics are scraped: away from the work on the previous window. */
  private static final long SCRAPE_PHASE_MICROS = 550_000;

  /** Covers a node that misses several requests, which follow each other at the normal interval. */
  private static final String TIMELINE_PATH = "/v1/timeline?limit=20";

  private static final ObjectMapper JSON = new ObjectMapper();

  /** The cluster-wide state at a time on the run's clock. */
  public record StatusSample(long micros, int workerCount, boolean isReshaped) {}

  /** The increases of some series between two scrapes, summed over the nodes. */
  public record ScrapeInterval(
      double startSeconds, double endSeconds, int nodeCount, Map<String, Double> increases) {}

  private record TimelineKey(int nodeId, long windowEndMillis) {}

  private final Target target;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("monitor").factory());
  private final List<StatusSample> samples = new ArrayList<>();
  private final CounterTotals counters = new CounterTotals();
  private final List<ScrapeInterval> intervals = new ArrayList<>();
  private final Map<TimelineKey, NodeTimeline> timelines = new LinkedHashMap<>();
  private @Nullable RunClock clock;
  private int statusNodeIndex;

  public ClusterMonitor(Target target) {
    this.target = target;
  }

  private List<Optional<String>> fetchFromAllNodes(String path) {
    List<CompletableFuture<Optional<String>>> responses =
        IntStream.range(0, target.httpAddresses().size())
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> fetchBody(index, path), Thread::startVirtualThread))
            .toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }

  private void scrapeMetrics(RunClock runClock) {
    synchronized (counters) {
      double seconds = runClock.getMicros() / 1e6;
      List<Optional<String>> responses = fetchFromAllNodes("/metrics");
      Map<String, Double> previous = counters.getIncreases();
      for (int index = 0; index < responses.size(); index++) {
        Optional<String> text = responses.get(index);
        if (text.isPresent()) {
          counters.addScrape(index, text.get());
        }
      }
      Map<String, Double> increases = counters.getIncreases();
      increases.keySet().removeIf(series -> !BurstAnalysis.isNeeded(series));
      increases.replaceAll((series, value) -> value - previous.getOrDefault(series, 0.0));
      double startSeconds = intervals.isEmpty() ? seconds : intervals.getLast().endSeconds();
      intervals.add(new ScrapeInterval(startSeconds, seconds, responses.size(), increases));
    }
  }

  private void scrapeIfDue(RunClock runClock, RateProfile rates) {
    double seconds = runClock.getMicros() / 1e6;
    boolean isDue = (long) seconds % NORMAL_SCRAPE_INTERVAL_SECONDS == 0;
    if (isDue || Figures.overlapsBurst(rates, seconds, Double.POSITIVE_INFINITY)) {
      scrapeMetrics(runClock);
    }
    if (isDue) {
      fetchTimelines();
    }
  }

  private void fetchTimelines() {
    for (Optional<String> body : fetchFromAllNodes(TIMELINE_PATH)) {
      body.flatMap(text -> parseJson(text, NodeTimeline::parseResponse))
          .ifPresent(this::addTimelines);
    }
  }

  /** A later response has more of a window that was still in progress. */
  private synchronized void addTimelines(List<NodeTimeline> latest) {
    for (NodeTimeline timeline : latest) {
      timelines.put(new TimelineKey(timeline.nodeId(), timeline.windowEndMillis()), timeline);
    }
  }

  public synchronized List<NodeTimeline> getTimelines() {
    return List.copyOf(timelines.values());
  }

  /** Samples the status from now on, and counts the metrics from the end of the warm-up. */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks handle their failures.
  public void start(RunClock runClock, RateProfile rates) {
    clock = runClock;
    if (target.httpAddresses().isEmpty()) {
      return;
    }
    executor.scheduleWithFixedDelay(
        () -> sampleStatus(runClock), 0, STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    // A node's first response loads many classes, which would delay the first timed window.
    executor.execute(() -> fetchFromAllNodes("/metrics"));
    executor.execute(this::fetchTimelines);
    long warmUpMicros = (long) (rates.warmUpSeconds() * 1e6);
    long delayMicros = warmUpMicros - runClock.getMicros();
    executor.schedule(() -> scrapeMetrics(runClock), delayMicros, TimeUnit.MICROSECONDS);
    long phaseMicros = SCRAPE_PHASE_MICROS - runClock.startEpochMicros() - warmUpMicros;
    executor.scheduleAtFixedRate(
        () -> scrapeIfDue(runClock, rates),
        delayMicros + Math.floorMod(phaseMicros, 1_000_000),
        1_000_000,
        TimeUnit.MICROSECONDS);
  }

  public List<ScrapeInterval> getIntervals() {
    synchronized (counters) {
      return List.copyOf(intervals);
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
    scrapeMetrics(requireNonNull(clock));
    fetchTimelines();
    synchronized (counters) {
      return counters.getIncreases();
    }
  }

  private void sampleStatus(RunClock clock) {
    Optional<StatusSample> sample =
        fetchBody(statusNodeIndex, "/v1/status")
            .flatMap(body -> parseJson(body, status -> parseStatus(status, clock)));
    if (sample.isEmpty()) {
      statusNodeIndex++;
      return;
    }
    synchronized (this) {
      samples.add(sample.get());
    }
  }

  private static StatusSample parseStatus(JsonNode status, RunClock clock) {
    return new StatusSample(
        clock.getMicros(),
        status.required("worker_count").asInt(),
        status.required("plan").asText().equals("burst"));
  }

  private static <T> Optional<T> parseJson(String body, Function<JsonNode, T> parser) {
    try {
      return Optional.of(parser.apply(JSON.readTree(body)));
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
