package dev.spillway.promisecheck.client;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Workload;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** A stock Kafka producer that records the outcome of each event. */
final class KafkaSender implements Session.Client {
  enum Mode {
    /** The recommended settings, with a record key. */
    KEYED,
    /** The recommended settings, without a record key. */
    UNKEYED,
    /** Gives up on batches during a fault, and so raises its epoch and renumbers the others. */
    FINITE_TIMEOUT,
    /** Must always be refused. */
    NOT_IDEMPOTENT
  }

  private final Session session;
  private final Mode mode;
  private final String codec;
  private final Pacer pacer;

  KafkaSender(Session session, Mode mode, String codec, double loadShare) {
    this.session = session;
    this.mode = mode;
    this.codec = codec;
    pacer = new Pacer(session, loadShare);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  public void run() throws InterruptedException {
    try (var producer =
        new KafkaProducer<>(createConfig(), new StringSerializer(), new StringSerializer())) {
      while (pacer.awaitNextRequest()) {
        var request = new PendingRequest(session.beginRequest(Thread.currentThread().getName()));
        String key = mode == Mode.KEYED ? Long.toString(request.requestId) : null;
        for (int index = 0; index < Workload.EVENTS_PER_REQUEST; index++) {
          var event = session.workload.createEvent(request.requestId, index);
          producer.send(
              new ProducerRecord<>(Workload.TABLE, key, event.toJson()),
              (metadata, error) -> request.completeEvent(event.index(), metadata, error));
        }
      }
    }
  }

  private Map<String, Object> createConfig() {
    Map<String, Object> config = session.createKafkaConfig();
    config.put("enable.idempotence", mode != Mode.NOT_IDEMPOTENT);
    config.put("delivery.timeout.ms", mode == Mode.FINITE_TIMEOUT ? 1500 : Integer.MAX_VALUE);
    config.put("max.block.ms", Integer.MAX_VALUE);
    config.put("compression.type", codec);
    config.put("linger.ms", 20);
    config.put("batch.size", 131072);
    return config;
  }

  /** Collects the callbacks of one request, to record each run of offsets as one entry. */
  private final class PendingRequest {
    private final long requestId;
    private final @Nullable RecordMetadata[] results =
        new RecordMetadata[Workload.EVENTS_PER_REQUEST];
    private int completedCount;
    private boolean isRefused = true;
    private @Nullable Exception lastError;

    PendingRequest(long requestId) {
      this.requestId = requestId;
    }

    synchronized void completeEvent(int index, RecordMetadata metadata, @Nullable Exception error) {
      isRefused &= error instanceof PolicyViolationException;
      if (error == null) {
        results[index] = metadata;
      } else {
        lastError = error;
      }
      if (++completedCount == results.length) {
        recordAcknowledgements();
        recordFailure();
      }
    }

    private void recordAcknowledgements() {
      for (int index = 0, count; index < results.length; index += count) {
        RecordMetadata first = results[index];
        count = 1;
        if (first == null) {
          continue;
        }
        while (index + count < results.length && isSameRun(first, results[index + count], count)) {
          count++;
        }
        session.record(
            new Entry.Acknowledgement(
                requestId,
                index,
                count,
                first.partition(),
                first.offset(),
                first.timestamp(),
                System.currentTimeMillis()));
      }
    }

    private void recordFailure() {
      if (mode == Mode.NOT_IDEMPOTENT && Arrays.stream(results).anyMatch(Objects::nonNull)) {
        session.record(
            new Entry.ClientError(mode.name(), "request " + requestId + " was accepted"));
      }
      if (lastError == null) {
        return;
      }
      String cause = "kafka " + lastError.getClass().getSimpleName();
      session.record(new Entry.Failure(requestId, isRefused, cause, System.currentTimeMillis()));
      if (mode == Mode.FINITE_TIMEOUT || mode == Mode.NOT_IDEMPOTENT) {
        session.record(new Entry.Abandonment(requestId));
      }
    }
  }

  private static boolean isSameRun(
      RecordMetadata first, @Nullable RecordMetadata next, int distance) {
    return next != null
        && first.hasOffset()
        && next.partition() == first.partition()
        && next.offset() == first.offset() + distance
        && next.timestamp() == first.timestamp();
  }
}
