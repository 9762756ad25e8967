package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.ProducerSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** The producers of one shard, and the threads that pace them. */
final class ProducerGroup implements AutoCloseable {
  private static final long POLL_MILLIS = 20;

  private final EventGenerator generator;
  private final Target target;
  private final ProducerSettings settings;
  private final Map<Integer, AckLog> ackLogs = new TreeMap<>();
  private final Map<Integer, EventProducer> producers = new ConcurrentSkipListMap<>();
  private final Map<Integer, SendLags> lagsByProducer = new HashMap<>();
  private final List<Pacer> pacers = new ArrayList<>();
  private final List<CompletableFuture<Void>> pacerRuns = new ArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("pacer-", 0).factory());
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ProducerGroup(EventGenerator generator, Target target, int shardIndex, int shardCount) {
    this.generator = generator;
    this.target = target;
    settings = generator.getSpec().producers();
    if (settings.protocol() == ProducerSettings.Protocol.HTTP && target.httpAddresses().isEmpty()) {
      throw new IllegalArgumentException("the HTTP protocol needs at least one HTTP address");
    }
    if (settings.protocol() != ProducerSettings.Protocol.KAFKA && settings.stopsAtEnd()) {
      throw new IllegalArgumentException("--stop-at-end needs --protocol kafka");
    }
    if (settings.protocol() == ProducerSettings.Protocol.PRE_ENCODED
        && (generator.getSpec().events().badRecordInterval() > 0
            || settings.partitioning() == ProducerSettings.Partitioning.KEYED
            || settings.partitioning() == ProducerSettings.Partitioning.HOT_KEY)) {
      throw new IllegalArgumentException(
          "--protocol pre_encoded supports neither --bad-record-interval nor --partitioning keyed");
    }
    for (int index = shardIndex; index < settings.count(); index += shardCount) {
      ackLogs.put(index, new AckLog(settings.count()));
    }
  }

  /** Creates the producers. A Kafka producer waits for the table's metadata. */
  void connect(Duration timeout) throws IOException, InterruptedException {
    CompletableFuture<?>[] connections =
        ackLogs.entrySet().stream()
            .map(entry -> CompletableFuture.runAsync(() -> addProducer(entry), threads))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(connections).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("cannot create a producer for " + target + ": " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException(
          "no metadata for table events from %s within %d s".formatted(target, timeout.toSeconds()),
          e);
    }
  }

  private void addProducer(Map.Entry<Integer, AckLog> entry) {
    int index = entry.getKey();
    producers.put(
        index,
        switch (settings.protocol()) {
          case KAFKA -> new KafkaEventProducer(target, generator, index, entry.getValue());
          case HTTP ->
              new HttpEventProducer(target, httpClient, generator, index, entry.getValue());
          case PRE_ENCODED -> new PreEncodedProducer(target, generator, index, entry.getValue());
        });
  }

  void start(RunClock clock, int maxPacerCount) {
    int pacerCount = Math.min(producers.size(), maxPacerCount);
    List<Map<Integer, EventProducer>> assignments =
        Stream.<Map<Integer, EventProducer>>generate(TreeMap::new).limit(pacerCount).toList();
    int position = 0;
    for (Map.Entry<Integer, EventProducer> entry : producers.entrySet()) {
      entry.getValue().start(clock);
      assignments.get(position++ % pacerCount).put(entry.getKey(), entry.getValue());
    }
    for (Map<Integer, EventProducer> assignment : assignments) {
      Pacer pacer = new Pacer(generator, clock, assignment);
      pacers.add(pacer);
      assignment.keySet().forEach(index -> lagsByProducer.put(index, pacer.getLags()));
      pacerRuns.add(CompletableFuture.runAsync(pacer, threads));
    }
  }

  void stopSending() {
    pacers.forEach(Pacer::stop);
  }

  /** Waits for the outcome of every event, and returns why some have no acknowledgement. */
  List<String> awaitOutcomes(Duration stallTimeout) throws InterruptedException {
    List<String> failures = new ArrayList<>();
    long completedCount = 0;
    long progressNanos = System.nanoTime();
    while (!pacerRuns.stream().allMatch(CompletableFuture::isDone)
        || completedCount < countSentEvents()) {
      Thread.sleep(POLL_MILLIS);
      long previousCount = completedCount;
      completedCount = ackLogs.values().stream().mapToLong(AckLog::getCompletedCount).sum();
      if (completedCount > previousCount) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > stallTimeout.toNanos()) {
        failures.add(
            "%d events have no acknowledgement, and none arrived for %d s"
                .formatted(countSentEvents() - completedCount, stallTimeout.toSeconds()));
        break;
      }
    }
    pacerRuns.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .forEach(run -> failures.add("a producer failed: " + run.exceptionNow()));
    long failureCount = ackLogs.values().stream().mapToLong(AckLog::getFailureCount).sum();
    ackLogs.values().stream()
        .map(AckLog::getFirstFailure)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(cause -> failures.add(failureCount + " events failed, one with " + cause));
    return failures;
  }

  private long countSentEvents() {
    return pacers.stream().mapToLong(Pacer::getSentCount).sum();
  }

  Stream<AckLog.Range> getAcknowledgedRanges() {
    return ackLogs.values().stream().flatMap(log -> log.getRanges().stream());
  }

  Map<Integer, SendLags> getLagsByProducer() {
    return lagsByProducer;
  }

  List<UnsentRange> getUnsentRanges() {
    return pacers.stream().flatMap(pacer -> pacer.getUnsentRanges().stream()).toList();
  }

  long getRetryCount() {
    return producers.values().stream().mapToLong(EventProducer::getRetryCount).sum();
  }

  long getMaxLagMicros() {
    return pacers.stream().mapToLong(Pacer::getMaxLagMicros).max().orElse(0);
  }

  @Override
  public void close() {
    stopSending();
    threads.shutdownNow();
    producers.values().forEach(EventProducer::close);
    httpClient.shutdownNow();
  }
}
