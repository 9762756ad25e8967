package dev.spillway.server.http.protocol;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.log.OverloadException;
import dev.spillway.log.UnavailableException;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error response: a status, a stable code for programs, and a message for people. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiException.class);

  private final int status;
  private final ObjectNode body;

  public ApiException(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.body = Json.createObject().put("error", code).put("message", message);
  }

  public static ApiException forInvalidRequest(String message) {
    return new ApiException(400, "invalid_request", message);
  }

  public static ApiException forInvalidCredentials(String message) {
    return new ApiException(401, "unauthenticated", message);
  }

  public static ApiException forOversizedRequest(String message) {
    return new ApiException(413, "too_large", message);
  }

  public static ApiException forOverload(String message) {
    return new ApiException(429, "overloaded", message);
  }

  public static ApiException forUnavailableNode(String message) {
    return new ApiException(503, "unavailable", message);
  }

  public static ApiException forOutdatedRequest() {
    return forUnavailableNode(
        "the node was paused, so the request may be outdated; this attempt was not applied");
  }

  /** Maps any failure to a response. An unexpected one is logged and not shown to the client. */
  public static ApiException from(Throwable failure) {
    return switch (unwrap(failure)) {
      case ApiException e -> e;
      case UnavailableException e -> forUnavailableNode(String.valueOf(e.getMessage()));
      case OverloadException e -> forOverload(String.valueOf(e.getMessage()));
      case TimeoutException _ -> forUnavailableNode("the node timed out; retry on another node");
      case InterruptedException _, RejectedExecutionException _ ->
          forUnavailableNode("the node is shutting down");
      case Throwable unexpected -> {
        LOGGER.error("An HTTP request failed", unexpected);
        yield new ApiException(500, "internal_error", "internal error; see the node's log");
      }
    };
  }

  /** Returns the failure of a future without the wrappers that its stages add. */
  public static Throwable unwrap(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the JSON body, to which the thrower may add members. */
  public ObjectNode getBody() {
    return body;
  }

  public Response toResponse() {
    Response response = Response.ofJson(status, body);
    return switch (status) {
      case 401 -> response.withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      case 429, 503 -> response.withHeader(HttpHeaderNames.RETRY_AFTER, "1");
      default -> response;
    };
  }
}
