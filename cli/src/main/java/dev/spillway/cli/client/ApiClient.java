package dev.spillway.cli.client;

import static dev.spillway.cli.client.CommandException.EXIT_REJECTED;
import static dev.spillway.cli.client.CommandException.EXIT_UNAVAILABLE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests to the cluster, and moves to the next node when one fails. Thread-safe. */
final class ApiClient implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BODY_IDLE_TIMEOUT = Duration.ofSeconds(15);
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  /** Whether a request may be repeated after an attempt whose outcome is unknown. */
  enum Idempotency {
    IDEMPOTENT,
    NOT_IDEMPOTENT
  }

  private record Failure(String reason, boolean mayBeApplied, long retryAfterMillis) {}

  private final HttpClient httpClient;
  private final List<URI> nodes;
  private final @Nullable String token;
  private final Duration retryTimeout;
  private final Consumer<String> diagnostics;
  private final AtomicInteger nodeIndex = new AtomicInteger();
  private volatile boolean hasConnected;

  ApiClient(
      HttpClient httpClient,
      List<URI> nodes,
      @Nullable String token,
      Duration retryTimeout,
      Consumer<String> diagnostics) {
    this.httpClient = httpClient;
    this.nodes = List.copyOf(nodes);
    this.token = token;
    this.retryTimeout = retryTimeout;
    this.diagnostics = diagnostics;
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  Duration getRetryTimeout() {
    return retryTimeout;
  }

  /** Makes requests wait for nodes that are still starting, instead of failing at once. */
  void retryFirstConnection() {
    hasConnected = true;
  }

  void waitUntilReady() throws CommandException, InterruptedException {
    sendAndIgnoreBody("/readyz", HttpRequest.newBuilder());
  }

  /** {@code request} must be idempotent. */
  void sendAndIgnoreBody(String path, HttpRequest.Builder request)
      throws CommandException, InterruptedException {
    try {
      send(path, request, Idempotency.IDEMPOTENT).close();
    } catch (IOException e) {
      throw new CommandException(EXIT_UNAVAILABLE, "cannot read the response: " + e.getMessage());
    }
  }

  JsonNode getJson(String path) throws CommandException, InterruptedException {
    return readJson(send(path, HttpRequest.newBuilder(), Idempotency.IDEMPOTENT));
  }

  /** Sends a POST request that changes nothing. */
  JsonNode postQuery(String path, String text) throws CommandException, InterruptedException {
    return readJson(send(path, createTextRequest("POST", text), Idempotency.IDEMPOTENT));
  }

  /**
   * Sends an administrative request. Each attempt names the cluster's current revision in If-Match,
   * so it cannot override a change that is made after this call has ended.
   */
  JsonNode sendConditionally(String method, String path, String text, Idempotency idempotency)
      throws CommandException, InterruptedException {
    return readJson(sendWithRetries(path, createTextRequest(method, text), idempotency, true));
  }

  private static HttpRequest.Builder createTextRequest(String method, String text) {
    return HttpRequest.newBuilder()
        .header("Content-Type", "text/plain; charset=utf-8")
        .method(method, HttpRequest.BodyPublishers.ofString(text));
  }

  /**
   * Returns the body of the first successful response. Retries transport failures, 429, 500 and 503
   * on the next node until the timeout, but fails at once if no node has ever accepted a
   * connection.
   */
  InputStream send(String path, HttpRequest.Builder request, Idempotency idempotency)
      throws CommandException, InterruptedException {
    return sendWithRetries(path, request, idempotency, false);
  }

  private InputStream sendWithRetries(
      String path, HttpRequest.Builder request, Idempotency idempotency, boolean isConditional)
      throws CommandException, InterruptedException {
    long startNanos = System.nanoTime();
    long backoffMillis = MIN_BACKOFF_MILLIS;
    Set<String> reportedReasons = new HashSet<>();
    for (int attempt = 1; ; attempt++) {
      int index = nodeIndex.get();
      URI node = nodes.get(index);
      Failure failure;
      boolean isSent = false;
      try {
        HttpResponse<InputStream> response = isConditional ? readRevision(node) : null;
        if (response == null || response.statusCode() == 200) {
          if (response != null) {
            response.body().close();
            request.setHeader(
                "If-Match",
                response
                    .headers()
                    .firstValue("ETag")
                    .orElseThrow(() -> new IOException("the response has no ETag")));
          }
          isSent = true;
          response = sendOnce(URI.create(node + path), request, idempotency);
        }
        hasConnected = true;
        InputStream body = new IdleTimeoutInputStream(response.body(), BODY_IDLE_TIMEOUT);
        if (isSent && response.statusCode() / 100 == 2) {
          return body;
        }
        failure = readFailure(node, response, body);
      } catch (IOException e) {
        failure = describeFailure(node, e);
        hasConnected |= failure.mayBeApplied();
      }
      if (isSent && failure.mayBeApplied() && idempotency == Idempotency.NOT_IDEMPOTENT) {
        throw new CommandException(
            EXIT_UNAVAILABLE,
            failure.reason() + "; the request may have been applied: check with spillway status");
      }
      if (!hasConnected && attempt >= nodes.size()) {
        throw new CommandException(
            EXIT_UNAVAILABLE, failure.reason() + "; start a cluster, or name a node with --url");
      }
      if (System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
        throw new CommandException(
            EXIT_UNAVAILABLE,
            failure.reason() + " (retried for " + retryTimeout.toSeconds() + " s)");
      }
      if (reportedReasons.size() < nodes.size() && reportedReasons.add(failure.reason())) {
        diagnostics.accept("retrying: " + failure.reason());
      }
      nodeIndex.compareAndSet(index, (index + 1) % nodes.size());
      Thread.sleep(Math.max(backoffMillis, failure.retryAfterMillis()));
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }
  }

  private HttpResponse<InputStream> readRevision(URI node)
      throws IOException, InterruptedException {
    return sendOnce(
        URI.create(node + "/v1/revision"), HttpRequest.newBuilder(), Idempotency.IDEMPOTENT);
  }

  /** Makes the next request go to another node, after a response body broke off. */
  void switchNode() {
    nodeIndex.updateAndGet(index -> (index + 1) % nodes.size());
  }

  private HttpResponse<InputStream> sendOnce(
      URI uri, HttpRequest.Builder template, Idempotency idempotency)
      throws IOException, InterruptedException {
    boolean isRetriable = idempotency == Idempotency.IDEMPOTENT;
    Duration timeout =
        isRetriable && RESPONSE_TIMEOUT.compareTo(retryTimeout) < 0
            ? RESPONSE_TIMEOUT
            : retryTimeout;
    HttpRequest.Builder request = template.copy().uri(uri).timeout(timeout);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
  }

  private static Failure readFailure(URI node, HttpResponse<?> response, InputStream body)
      throws CommandException {
    int status = response.statusCode();
    String message = node + " answered with status " + status;
    try (body) {
      message =
          response.uri().getPath().endsWith("/readyz")
              ? new String(body.readAllBytes(), StandardCharsets.UTF_8).strip()
              : JSON.readTree(body).path("message").asText(message);
    } catch (IOException notJson) {
      message += " and a body that is not a Spillway error";
    }
    if (status == 401) {
      throw new CommandException(EXIT_REJECTED, message + "; set SPILLWAY_TOKEN or --token-file");
    }
    if (status == 413) {
      throw new CommandException.TooLargeException(message);
    }
    if (status == 412) {
      return new Failure("another change has committed first", false, 0);
    }
    if (status != 429 && status != 500 && (status < 502 || status > 504)) {
      throw new CommandException(EXIT_REJECTED, message);
    }
    return new Failure(message, status != 429, status == 429 ? MAX_BACKOFF_MILLIS : 0);
  }

  private static Failure describeFailure(URI node, IOException cause) throws CommandException {
    // A connection that ends during the handshake gives an SSLHandshakeException too.
    if (Stream.<Throwable>iterate(cause, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance)) {
      throw new CommandException(
          EXIT_UNAVAILABLE,
          "TLS handshake with " + node + " failed (check --ca-file): " + cause.getMessage());
    }
    if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
      return new Failure("cannot connect to " + node, false, 0);
    }
    return new Failure("no response from " + node + ": " + cause.getMessage(), true, 0);
  }

  private static JsonNode readJson(InputStream body) throws CommandException {
    try (body) {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw new CommandException(EXIT_UNAVAILABLE, "cannot read the response: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
