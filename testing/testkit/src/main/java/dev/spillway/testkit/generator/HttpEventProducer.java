package dev.spillway.testkit.generator;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.ProducerSettings.Compression;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends events as NDJSON requests with {@code Producer-Id} and {@code Producer-Sequence}, one
 * request at a time. A failed attempt is repeated on the next node.
 */
final class HttpEventProducer implements EventProducer {
  private static final int MAX_BODY_BYTES = 2 << 20;
  private static final int EVENT_BYTES = 450;
  private static final long RETRY_BACKOFF_MILLIS = 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Target target;
  private final HttpClient client;
  private final EventGenerator generator;
  private final ProducerSettings settings;
  private final int producerIndex;
  private final AckLog acks;
  private final String producerId = "load-" + UUID.randomUUID();
  private final AtomicLong retryCount = new AtomicLong();

  /** One permit per queued event. The events are consecutive, so their count identifies them. */
  private final Semaphore queuedEvents = new Semaphore(0);

  private @Nullable Thread thread;
  private int nodeIndex;

  HttpEventProducer(
      Target target, HttpClient client, EventGenerator generator, int producerIndex, AckLog acks) {
    this.target = target;
    this.client = client;
    this.generator = generator;
    this.producerIndex = producerIndex;
    this.acks = acks;
    settings = generator.getSpec().producers();
    nodeIndex = producerIndex;
  }

  @Override
  public void start(RunClock clock) {
    thread = Thread.ofVirtual().start(() -> sendRequests(clock));
  }

  @Override
  public void sendEvent(long eventIndex) {
    queuedEvents.release();
  }

  @Override
  public long getRetryCount() {
    return retryCount.get();
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void sendRequests(RunClock clock) {
    EventEncoder encoder =
        new EventEncoder(generator.getSpec().events(), clock.startEpochMicros() / 1000);
    int maxCount = MAX_BODY_BYTES / (EVENT_BYTES + generator.getSpec().events().paddingBytes());
    long firstIndex = producerIndex;
    try {
      for (long sequence = 0; ; sequence++) {
        queuedEvents.acquire();
        long scheduledMicros = generator.getSchedule().getScheduledMicros(firstIndex);
        clock.sleepUntil(scheduledMicros + settings.lingerMillis() * 1000L);
        int count = 1 + Math.min(queuedEvents.availablePermits(), maxCount - 1);
        queuedEvents.acquire(count - 1);
        int nodeId = nodeIndex % target.httpAddresses().size();
        HttpResponse<String> response =
            post(encodeBody(encoder, firstIndex, count), sequence, count);
        recordResponse(response, firstIndex, count, clock.getMicros(), nodeId);
        firstIndex += (long) count * settings.count();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void recordResponse(
      HttpResponse<String> response, long firstIndex, int count, long ackMicros, int nodeId) {
    try {
      if (response.statusCode() != 200) {
        acks.recordFailure(count, "HTTP " + response.statusCode() + ": " + response.body());
        return;
      }
      Acknowledgement ack = Acknowledgement.parse(response.body());
      if (ack.eventCount() == count) {
        acks.recordAck(firstIndex, count, ack.arrivalMillis(), ackMicros, nodeId);
      } else {
        acks.recordFailure(count, "expected event_count " + count + " in " + response.body());
      }
    } catch (IOException | RuntimeException e) {
      acks.recordFailure(count, "invalid acknowledgement " + response.body() + ": " + e);
    }
  }

  private record Acknowledgement(int eventCount, long arrivalMillis) {
    static Acknowledgement parse(String body) throws IOException {
      var members = JSON.readTree(body);
      return new Acknowledgement(
          members.path("event_count").asInt(),
          Instant.parse(members.path("arrival_time").asText()).toEpochMilli());
    }
  }

  /** Returns the first response that is not retriable. */
  private HttpResponse<String> post(byte[] body, long sequence, int count)
      throws InterruptedException {
    while (true) {
      HttpRequest.Builder request =
          target
              .createHttpRequest(nodeIndex, "/v1/tables/" + target.getTableName() + "/events")
              .header("Content-Type", "application/x-ndjson")
              .header("Producer-Id", producerId)
              .header("Producer-Sequence", Long.toString(sequence))
              .POST(HttpRequest.BodyPublishers.ofByteArray(body));
      if (settings.compression() != Compression.NONE) {
        request.header("Content-Encoding", settings.compression().name().toLowerCase(Locale.ROOT));
      }
      long backoffMillis = RETRY_BACKOFF_MILLIS;
      try {
        HttpResponse<String> response =
            client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 429) {
          backoffMillis = 1000 * response.headers().firstValueAsLong("Retry-After").orElse(1);
        } else if (response.statusCode() < 500) {
          return response;
        } else {
          nodeIndex++;
        }
      } catch (IOException e) {
        nodeIndex++;
      }
      retryCount.addAndGet(count);
      Thread.sleep(backoffMillis);
    }
  }

  private byte[] encodeBody(EventEncoder encoder, long firstIndex, int count) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream(count * EVENT_BYTES);
    for (long offset = 0; offset < count; offset++) {
      long index = firstIndex + offset * settings.count();
      lines.writeBytes(encoder.encodeEvent(generator.generateEvent(index)));
      lines.write('\n');
    }
    return switch (settings.compression()) {
      case ZSTD -> Zstd.compress(lines.toByteArray(), 1);
      case GZIP -> compressWithGzip(lines);
      default -> lines.toByteArray();
    };
  }

  private static byte[] compressWithGzip(ByteArrayOutputStream lines) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(compressed)) {
      lines.writeTo(gzip);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }
}
