package dev.spillway.server.kafka.wire;

import dev.spillway.server.api.ClusterView;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Routes requests by API key, and answers ApiVersions from the same table. */
public final class ApiDispatcher implements ApiHandler {
  private static final Set<ApiKeys> UNAUTHENTICATED_APIS =
      EnumSet.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);
  private static final int FIRST_MODERN_API_VERSIONS_VERSION = 3;
  private static final int NO_NODE_ID = -1;

  /** Requests other than Produce are parsed into objects many times their size. */
  private static final int MAX_CONTROL_FRAME_BYTES = 1 << 20;

  private record Route(short maxVersion, ApiHandler handler) {}

  private final Map<ApiKeys, Route> routes = new EnumMap<>(ApiKeys.class);

  /** The response to ApiVersions waits for the future that {@code hold} returns. */
  public ApiDispatcher(
      Supplier<ClusterView> cluster, Function<Request, CompletableFuture<?>> hold) {
    addRoute(
        ApiKeys.API_VERSIONS,
        5,
        request -> {
          ApiMessage response = negotiateVersions(request, cluster.get());
          return hold.apply(request).thenApply(_ -> response);
        });
  }

  /** Serves {@code key} from the oldest version that kafka-clients knows to {@code maxVersion}. */
  public void addRoute(ApiKeys key, int maxVersion, ApiHandler handler) {
    routes.put(key, new Route((short) maxVersion, handler));
  }

  public void addImmediateRoute(
      ApiKeys key, int maxVersion, Function<Request, ApiMessage> handler) {
    addRoute(key, maxVersion, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  @Override
  public CompletableFuture<? extends ApiMessage> handle(Request request) {
    ApiKeys key = request.getApiKey();
    Route route = routes.get(key);
    short version = request.getVersion();
    if (route == null || version < key.oldestVersion() || version > route.maxVersion()) {
      if (key == ApiKeys.API_VERSIONS) {
        return CompletableFuture.completedFuture(
            listVersions().setErrorCode(Errors.UNSUPPORTED_VERSION.code()));
      }
      throw new InvalidRequestException(key.name + " version " + version + " is not supported");
    }
    if (!request.getSession().isAuthenticated() && !UNAUTHENTICATED_APIS.contains(key)) {
      throw new InvalidRequestException(key.name + " requires SASL authentication");
    }
    if (key != ApiKeys.PRODUCE && request.getFrameLength() > MAX_CONTROL_FRAME_BYTES) {
      throw new InvalidRequestException(
          key.name + " request exceeds " + MAX_CONTROL_FRAME_BYTES + " bytes");
    }
    return route.handler().handle(request);
  }

  private ApiMessage negotiateVersions(Request request, ClusterView cluster) {
    ApiVersionsRequestData body = request.parseBody(ApiVersionsRequestData::new);
    request.getSession().setModernClient(request.getVersion() >= FIRST_MODERN_API_VERSIONS_VERSION);
    request.getSession().setSoftwareName(body.clientSoftwareName());
    Errors error = checkTarget(body, cluster);
    return error == Errors.NONE
        ? listVersions()
        : new ApiVersionsResponseData().setErrorCode(error.code());
  }

  /** KIP-1242: a client names both the cluster and the node that it expects, or neither. */
  private static Errors checkTarget(ApiVersionsRequestData body, ClusterView cluster) {
    if (body.clusterId() == null || body.nodeId() == NO_NODE_ID) {
      return body.clusterId() == null && body.nodeId() == NO_NODE_ID
          ? Errors.NONE
          : Errors.INVALID_REQUEST;
    }
    if (!body.clusterId().equals(cluster.formatClusterId()) || body.nodeId() != cluster.nodeId()) {
      // On REBOOTSTRAP_REQUIRED, kafka-clients 4.4 can lose the callbacks of its other connections.
      // After a disconnect, it asks another node for metadata, or else its bootstrap servers.
      throw new InvalidRequestException(
          "the client expects another cluster or node than node %d of %s"
              .formatted(cluster.nodeId(), cluster.formatClusterId()));
    }
    return Errors.NONE;
  }

  private ApiVersionsResponseData listVersions() {
    var response = new ApiVersionsResponseData();
    for (var entry : routes.entrySet()) {
      ApiKeys key = entry.getKey();
      // librdkafka before 2.11.1 disables compression unless Produce is advertised from version 0.
      short minVersion = key == ApiKeys.PRODUCE ? 0 : key.oldestVersion();
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(key.id)
                  .setMinVersion(minVersion)
                  .setMaxVersion(entry.getValue().maxVersion()));
    }
    return response;
  }
}
