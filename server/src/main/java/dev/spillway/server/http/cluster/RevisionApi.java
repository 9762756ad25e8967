package dev.spillway.server.http.cluster;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.Revision;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.server.http.protocol.Route;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shows the cluster's {@link Revision} as an ETag, and checks If-Match against it.
 *
 * <p>A request with an entity tag commits directly after the state that its client has read, or not
 * at all. For example, a client reads revision 7 and sends DROP VIEW, which a proxy holds. The
 * client gives up and restates the view, which creates revision 8. When the proxy delivers the
 * DROP, it gets status 412.
 */
public final class RevisionApi {
  private final NodeService node;

  public RevisionApi(NodeService node) {
    this.node = node;
  }

  public CompletableFuture<Response> getRevision(Request request) {
    String tag = formatTag(node.getRevision());
    return CompletableFuture.completedFuture(
        Response.ofJson(200, Json.createObject().put("etag", tag))
            .withHeader(HttpHeaderNames.ETAG, tag));
  }

  /** The revision is read first, so the tag never covers a change that the body lacks. */
  public Route.Handler addTag(Route.Handler reader) {
    return request -> {
      String tag = formatTag(node.getRevision());
      return reader
          .handle(request)
          .thenApply(response -> response.withHeader(HttpHeaderNames.ETAG, tag));
    };
  }

  /** Returns the handler of a change. {@code writer} must fail unless the change has committed. */
  public Route.Handler guard(
      BiFunction<Request, Precondition, CompletableFuture<Response>> writer) {
    return request -> {
      IfMatch precondition = new IfMatch(request);
      return writer.apply(request, precondition).thenApply(precondition::addCommittedTag);
    };
  }

  private static String formatTag(Revision revision) {
    return "\"%016x-%d\"".formatted(revision.clusterId(), revision.number());
  }

  private static final class IfMatch implements Precondition {
    private final Request request;
    private final List<String> tags;
    private volatile @Nullable Revision checkedRevision;

    IfMatch(Request request) {
      this.request = request;
      tags =
          request.getHeaders(HttpHeaderNames.IF_MATCH).stream()
              .flatMap(value -> Arrays.stream(value.split(",", -1)))
              .map(String::strip)
              .toList();
      if (!tags.stream().allMatch(tag -> tag.matches("\\*|(W/)?\"[^\"]*\""))) {
        throw ApiException.forInvalidRequest(
            "If-Match must be * or an ETag with its double quotes, but is " + tags);
      }
    }

    @Override
    public void checkRevision(Revision revision) {
      // This is the only protection of a request without an entity tag.
      if (!request.isConnected()) {
        throw ApiException.forUnavailableNode(
            "the request was not applied: its client has closed the connection");
      }
      if (!tags.isEmpty() && !tags.contains("*") && !tags.contains(formatTag(revision))) {
        throw new ApiException(
            412,
            "precondition_failed",
            "the request was not applied: If-Match is %s, but the ETag is now %s"
                .formatted(String.join(", ", tags), formatTag(revision)));
      }
      checkedRevision = revision;
    }

    @Override
    public void checkDeletion(String description) {
      if (tags.isEmpty()) {
        throw new ApiException(
            428,
            "precondition_required",
            description
                + " deletes data, so the request needs the header If-Match with the ETag of GET"
                + " /v1/revision");
      }
    }

    Response addCommittedTag(Response response) {
      Revision revision = checkedRevision;
      return revision == null
          ? response
          : response.withHeader(HttpHeaderNames.ETAG, formatTag(revision.getNext()));
    }
  }
}
