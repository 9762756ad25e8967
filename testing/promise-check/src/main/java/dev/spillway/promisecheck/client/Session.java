package dev.spillway.promisecheck.client;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.HistoryFile;
import dev.spillway.promisecheck.history.Workload;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** What all clients of one recording share. Thread-safe. */
final class Session {
  static final int HTTP_TIMEOUT_MILLIS = 2000;
  static final int RETRY_DELAY_MILLIS = 50;

  final RecordOptions options;
  final Workload workload;
  final long startMillis = System.currentTimeMillis();

  private final HistoryFile history;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicLong nextRequestId = new AtomicLong();
  private final AtomicLong lastArrivalMillis = new AtomicLong();
  private volatile boolean isStopped;

  interface Client {
    void run() throws Exception;
  }

  Session(RecordOptions options, Workload workload, HistoryFile history) {
    this.options = options;
    this.workload = workload;
    this.history = history;
  }

  void record(Entry entry) {
    if (entry instanceof Entry.Acknowledgement acknowledgement
        && acknowledgement.firstOffset() != Entry.NO_OFFSET) {
      lastArrivalMillis.accumulateAndGet(acknowledgement.arrivalMillis(), Math::max);
    }
    history.append(entry);
  }

  /** Records a new request and returns its id. */
  long beginRequest(String producer) {
    long requestId = nextRequestId.getAndIncrement();
    record(new Entry.Request(requestId, producer, System.currentTimeMillis()));
    return requestId;
  }

  long getLastArrivalMillis() {
    return lastArrivalMillis.get();
  }

  long getLoadEndMillis() {
    return startMillis + options.seconds * 1000L;
  }

  boolean isRunning() {
    return !isStopped;
  }

  void stop() {
    isStopped = true;
  }

  /** Runs {@code client} on a new thread, and records an exception that ends it. */
  Thread startClient(String name, Client client) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              try {
                client.run();
              } catch (Exception e) {
                record(new Entry.ClientError(name, e.toString()));
              }
            });
  }

  String chooseHttpAddress() {
    return options.httpAddresses.get(
        ThreadLocalRandom.current().nextInt(options.httpAddresses.size()));
  }

  HttpRequest.Builder createRequest(String address, String path) {
    var builder = HttpRequest.newBuilder(URI.create("http://" + address + path));
    return options.user.isEmpty()
        ? builder
        : builder.header("Authorization", "Bearer " + options.getToken());
  }

  /** Makes one attempt. The timeout includes the body, which a paused node can leave unfinished. */
  HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      return response.get(HTTP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      response.cancel(true);
      throw new IOException(
          (e.getCause() == null ? e : e.getCause()).getClass().getSimpleName(), e);
    }
  }

  /** Returns the settings that docs/kafka-clients.md recommends for producers and consumers. */
  Map<String, Object> createKafkaConfig() {
    var config = new HashMap<String, Object>();
    config.put("bootstrap.servers", String.join(",", options.kafkaAddresses));
    config.put("request.timeout.ms", 1000);
    config.put("socket.connection.setup.timeout.ms", 1000);
    config.put("retry.backoff.ms", 20);
    config.put("reconnect.backoff.ms", 20);
    if (!options.user.isEmpty()) {
      config.put("security.protocol", "SASL_PLAINTEXT");
      config.put("sasl.mechanism", "PLAIN");
      config.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
              .formatted(options.user, options.getToken()));
    }
    return config;
  }
}
