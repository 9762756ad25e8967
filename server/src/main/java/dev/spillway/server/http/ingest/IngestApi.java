package dev.spillway.server.http.ingest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.Deduplication;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.StallDetector;
import dev.spillway.server.http.cluster.CatalogLookup;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Quota;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stores the events of a table, and the changes of a keyed table. */
public final class IngestApi {
  /** The limit of a body, both as sent and decompressed. */
  public static final int MAX_BODY_BYTES = 16 << 20;

  /** A larger or compressed body could hold up the other connections of its event loop. */
  private static final int MAX_EVENT_LOOP_BODY_BYTES = 32 * 1024;

  private static final int MAX_QUEUED_ENCODINGS = 2048;
  private static final int MAX_IDENTIFIER_LENGTH = 256;
  private static final int PARTITION = 0;

  private final NodeService node;
  private final Executor encoders;
  private final Quota queuedEncodings = new Quota(MAX_QUEUED_ENCODINGS);

  public IngestApi(NodeService node, Executor encoders) {
    this.node = node;
    this.encoders = encoders;
  }

  public CompletableFuture<Response> appendEvents(Request request) {
    return appendBody(
        request, CatalogLookup.getTable(node.getCluster(), request), events -> events);
  }

  /** Deletes the row of each key in the body. */
  public CompletableFuture<Response> appendDeletions(Request request) {
    return appendBody(request, RowApi.getKeyedTable(node, request), EventBatch::convertToDeletions);
  }

  /**
   * Deletes the row of the key in the query. It needs a producer key as any write does, because a
   * delayed attempt would delete a row that was written after its retry.
   */
  public CompletableFuture<Response> deleteRow(Request request) {
    TableDefinition table = RowApi.getKeyedTable(node, request);
    byte[] rowKey = RowApi.parseKey(request, table).json().getBytes(StandardCharsets.UTF_8);
    EventBatch events = encodeEvents(rowKey, ContentEncoding.IDENTITY, true).convertToDeletions();
    return appendBatch(request, table, parseProducerKey(request, table), events);
  }

  private CompletableFuture<Response> appendBody(
      Request request, TableDefinition table, UnaryOperator<EventBatch> conversion) {
    ProducerKey key = parseProducerKey(request, table);
    ContentEncoding encoding =
        ContentEncoding.parse(request.getHeader(HttpHeaderNames.CONTENT_ENCODING));
    if (encoding == ContentEncoding.IDENTITY
        && request.getBody().length <= MAX_EVENT_LOOP_BODY_BYTES) {
      return appendBatch(request, table, key, conversion.apply(encodeEvents(request, encoding)));
    }
    if (!queuedEncodings.tryAcquire(1)) {
      throw ApiException.forOverload(MAX_QUEUED_ENCODINGS + " requests are waiting to be decoded");
    }
    return CompletableFuture.supplyAsync(
            () -> conversion.apply(encodeEvents(request, encoding)), encoders)
        .whenComplete((_, _) -> queuedEncodings.release(1))
        .thenCompose(events -> appendBatch(request, table, key, events));
  }

  private CompletableFuture<Response> appendBatch(
      Request request, TableDefinition table, ProducerKey key, EventBatch events) {
    if (StallDetector.isOutdated(request.getCreationNanos())) {
      throw ApiException.forOutdatedRequest();
    }
    int eventCount = events.eventCount();
    ProducerBatch batch =
        new ProducerBatch(table.id(), PARTITION, key, eventCount, events.digest(), events.batch());
    long startMillis = node.getClusterTimeMillis();
    // The outcome arrives on the main loop, which must not spend time on JSON.
    return node.append(batch)
        .thenApplyAsync(
            result -> createResponse(result, eventCount, key, startMillis), request.getEventLoop());
  }

  private static EventBatch encodeEvents(Request request, ContentEncoding encoding) {
    String contentType =
        Objects.requireNonNullElse(request.getHeader(HttpHeaderNames.CONTENT_TYPE), "")
            .toLowerCase(Locale.ROOT);
    boolean isDeclaredLines = contentType.contains("ndjson") || contentType.contains("jsonl");
    return encodeEvents(request.getBody(), encoding, isDeclaredLines);
  }

  private static EventBatch encodeEvents(
      byte[] body, ContentEncoding encoding, boolean isDeclaredLines) {
    try {
      EventBatch events = EventBatch.encode(body, encoding, isDeclaredLines);
      if (events.eventCount() == 0) {
        throw ApiException.forInvalidRequest("the body holds no events");
      }
      return events;
    } catch (EventReader.SizeLimitException e) {
      throw ApiException.forOversizedRequest(e.getMessage() + "; nothing was stored");
    } catch (IOException e) {
      String cause = Objects.requireNonNullElse(e.getMessage(), "it is truncated");
      throw new ApiException(
          400, "invalid_body", "cannot read the body: " + cause + "; nothing was stored");
    }
  }

  private static Optional<ProducerKey> findProducerKey(Request request) {
    String idempotencyKey = getIdentifier(request, "Idempotency-Key");
    String producerId = getIdentifier(request, "Producer-Id");
    String sequence = request.getHeader("Producer-Sequence");
    if ((producerId == null) != (sequence == null)) {
      throw ApiException.forInvalidRequest(
          "Producer-Id and Producer-Sequence must be sent together");
    }
    if (producerId != null && sequence != null) {
      if (idempotencyKey != null) {
        throw ApiException.forInvalidRequest(
            "send either Idempotency-Key or Producer-Id, not both");
      }
      return Optional.of(
          ProducerKey.forSequence(
              producerId, Request.parseInt("Producer-Sequence", sequence, 0, Integer.MAX_VALUE)));
    }
    return Optional.ofNullable(idempotencyKey).map(ProducerKey::forIdempotencyKey);
  }

  private ProducerKey parseProducerKey(Request request, TableDefinition table) {
    Optional<ProducerKey> key = findProducerKey(request);
    if (key.isPresent()) {
      return key.get();
    }
    if (table.atLeastOnce()) {
      return ProducerKey.ANONYMOUS;
    }
    node.countNonIdempotentBatch(
        table.id(), Objects.requireNonNullElse(request.getHeader(HttpHeaderNames.USER_AGENT), ""));
    throw new ApiException(
        400,
        "idempotency_required",
        "a retry of this request could be applied twice: send Idempotency-Key, or Producer-Id with"
            + " Producer-Sequence, or create the table with 'delivery' = 'at-least-once'");
  }

  private static @Nullable String getIdentifier(Request request, String header) {
    String value = request.getHeader(header);
    if (value != null && (value.isEmpty() || value.length() > MAX_IDENTIFIER_LENGTH)) {
      throw ApiException.forInvalidRequest(
          "%s must have 1 to %s characters, but has %s"
              .formatted(header, MAX_IDENTIFIER_LENGTH, value.length()));
    }
    return value;
  }

  /** Adds the time until which a retry is recognized, if the request commits at {@code millis}. */
  private static ObjectNode addRetryTime(ObjectNode body, ProducerKey key, long millis) {
    return key.kind() == ProducerKey.Kind.KEYED
        ? body.put("retry_until", Json.formatTime(millis + Deduplication.RETRY_PERIOD.toMillis()))
        : body;
  }

  private static Response createResponse(
      AppendResult result, int eventCount, ProducerKey key, long startMillis) {
    String message = result.message();
    return switch (result.status()) {
      case COMMITTED, DUPLICATE ->
          Response.ofJson(
              200,
              addRetryTime(
                  Json.createObject()
                      .put("event_count", eventCount)
                      .put("arrival_time", Json.formatTime(result.arrivalMillis()))
                      .put("base_offset", result.baseOffset())
                      .put("duplicate", result.status() == AppendResult.Status.DUPLICATE),
                  key,
                  result.arrivalMillis()));
      case REFUSED ->
          ApiException.forOverload(message)
              .toResponse()
              .withHeader(
                  HttpHeaderNames.RETRY_AFTER,
                  Long.toString(Math.max(1, Math.ceilDiv(result.retryAfterMillis(), 1000))));
      case UNAVAILABLE -> {
        ApiException error = ApiException.forUnavailableNode(message);
        addRetryTime(error.getBody(), key, startMillis);
        yield error.toResponse();
      }
      case EXPIRED_KEY -> new ApiException(409, "key_expired", message).toResponse();
      case UNKNOWN_TABLE -> throw new ApiException(404, "unknown_table", message);
      case CONFLICT -> new ApiException(409, "content_mismatch", message).toResponse();
      case SEQUENCE_GAP, OUT_OF_ORDER ->
          new ApiException(409, "sequence_gap", message).toResponse();
      case PAST_SEQUENCE, RENUMBERED, OVERLAP, STALE_EPOCH ->
          new ApiException(409, "sequence_too_old", message).toResponse();
    };
  }
}
