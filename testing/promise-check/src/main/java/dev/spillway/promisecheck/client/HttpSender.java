package dev.spillway.promisecheck.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.Workload;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An HTTP producer that sends each attempt to a random node. It also sends some requests twice at
 * once, repeats acknowledged requests, and reuses their headers for other events.
 */
final class HttpSender implements Session.Client {
  /** Fewer than the 32 requests that the cluster remembers per producer. */
  private static final int REPEATABLE_REQUEST_COUNT = 8;

  private static final double REPEAT_PROBABILITY = 0.05;
  private static final double CONCURRENT_PROBABILITY = 0.05;
  private static final double ABANDON_PROBABILITY = 0.3;

  private record Request(long id, List<String> headers) {}

  private enum Outcome {
    ACKNOWLEDGED,
    MISMATCH,
    FAILED
  }

  private final Session session;
  private final boolean usesSequence;
  private final Pacer pacer;
  private final String producerId = UUID.randomUUID().toString();
  private final SplittableRandom random = new SplittableRandom();
  private final List<Request> acknowledgedRequests = new CopyOnWriteArrayList<>();

  HttpSender(Session session, boolean usesSequence, double loadShare) {
    this.session = session;
    this.usesSequence = usesSequence;
    pacer = new Pacer(session, loadShare);
  }

  @Override
  public void run() throws InterruptedException {
    for (int sequence = 0; pacer.awaitNextRequest(); sequence++) {
      List<String> headers =
          usesSequence
              ? List.of("Producer-Id", producerId, "Producer-Sequence", Integer.toString(sequence))
              : List.of("Idempotency-Key", producerId + "/" + sequence);
      var request = new Request(session.beginRequest(getName()), headers);
      if (random.nextDouble() < CONCURRENT_PROBABILITY) {
        Thread duplicateSender = session.startClient(getName(), () -> attemptUnchanged(request));
        deliver(request);
        duplicateSender.join();
      } else {
        deliver(request);
      }
      if (!acknowledgedRequests.isEmpty() && random.nextDouble() < REPEAT_PROBABILITY) {
        repeat(acknowledgedRequests.get(random.nextInt(acknowledgedRequests.size())));
      }
    }
  }

  /** Retries until acknowledged. Only a request with a key can be abandoned without a gap. */
  private void deliver(Request request) throws InterruptedException {
    for (Outcome outcome; (outcome = attempt(request)) != Outcome.ACKNOWLEDGED; ) {
      if (outcome == Outcome.MISMATCH) {
        throw new IllegalStateException("content_mismatch for the unchanged request " + request.id);
      }
      Thread.sleep(Session.RETRY_DELAY_MILLIS);
      if (!usesSequence && random.nextDouble() < ABANDON_PROBABILITY) {
        session.record(new Entry.Abandonment(request.id));
        return;
      }
    }
    acknowledgedRequests.add(request);
    if (acknowledgedRequests.size() > REPEATABLE_REQUEST_COUNT) {
      acknowledgedRequests.removeFirst();
    }
  }

  private void attemptUnchanged(Request request) throws InterruptedException {
    if (attempt(request) == Outcome.MISMATCH) {
      recordError("content_mismatch for the unchanged request " + request.id);
    }
  }

  private void repeat(Request original) throws InterruptedException {
    attemptUnchanged(original);
    var changed = new Request(session.beginRequest(getName()), original.headers);
    session.record(new Entry.Abandonment(changed.id));
    if (attempt(changed) == Outcome.ACKNOWLEDGED) {
      recordError("request " + changed.id + " was accepted with the headers of " + original.id);
    }
  }

  private Outcome attempt(Request request) throws InterruptedException {
    String body =
        IntStream.range(0, Workload.EVENTS_PER_REQUEST)
            .mapToObj(index -> session.workload.createEvent(request.id, index).toJson())
            .collect(Collectors.joining("\n"));
    boolean isStored = acknowledgedRequests.contains(request);
    try {
      return recordResponse(
          request.id,
          isStored,
          session.send(
              session
                  .createRequest(
                      session.chooseHttpAddress(), "/v1/tables/" + Workload.TABLE + "/events")
                  .headers(request.headers.toArray(String[]::new))
                  .header("Content-Type", "application/x-ndjson")
                  .POST(HttpRequest.BodyPublishers.ofString(body))));
    } catch (IOException e) {
      session.record(
          new Entry.Failure(
              request.id, false, "http " + e.getMessage(), System.currentTimeMillis()));
      return Outcome.FAILED;
    }
  }

  private Outcome recordResponse(long requestId, boolean isStored, HttpResponse<String> response) {
    JsonNode body = Json.parse(response.body());
    int status = response.statusCode();
    if (status == 200) {
      if (isStored && !body.path("duplicate").asBoolean()) {
        recordError("the repeated request " + requestId + " is not marked as a duplicate: " + body);
      }
      session.record(
          new Entry.Acknowledgement(
              requestId,
              0,
              (int) Json.getLong(body, "event_count"),
              0,
              Json.getLong(body, "base_offset"),
              Json.getMillis(body, "arrival_time"),
              System.currentTimeMillis()));
      return Outcome.ACKNOWLEDGED;
    }
    String code = body.path("error").asText();
    session.record(
        new Entry.Failure(
            requestId, status != 503, "http " + status + " " + code, System.currentTimeMillis()));
    if (code.equals("content_mismatch")) {
      return Outcome.MISMATCH;
    }
    if ((status != 429 && status != 503)
        || body.path("message").asText().isBlank()
        || response.headers().firstValue("Retry-After").isEmpty()) {
      recordError("request " + requestId + " got status " + status + ": " + response.body());
    }
    return Outcome.FAILED;
  }

  private void recordError(String message) {
    session.record(new Entry.ClientError(getName(), message));
  }

  private static String getName() {
    return Thread.currentThread().getName();
  }
}
