package dev.spillway.server.http.cluster;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Route;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Resolves names in request paths. A node with a possibly stale catalog answers 503, not 404. */
public final class CatalogLookup {
  private CatalogLookup() {}

  /** Returns a handler that runs {@code handler} once the node knows all committed changes. */
  public static Route.Handler withLatestCatalog(NodeService node, Route.Handler handler) {
    return withLatestCatalog(node, node::awaitLatestCluster, handler);
  }

  /** The same, with a {@code barrier} that stands for {@link NodeService#awaitLatestCluster}. */
  public static Route.Handler withLatestCatalog(
      NodeService node, Supplier<CompletableFuture<?>> barrier, Route.Handler handler) {
    return request -> {
      checkServing(node.getCluster());
      return barrier.get().thenComposeAsync(_ -> handler.handle(request), request.getEventLoop());
    };
  }

  /** Returns a handler that answers 404 only if the name is missing from the latest catalog too. */
  public static Route.Handler retryIfNotFound(NodeService node, Route.Handler handler) {
    Route.Handler retry = withLatestCatalog(node, handler);
    return request ->
        CompletableFuture.completedFuture(request)
            .thenCompose(handler::handle)
            .exceptionallyCompose(
                failure ->
                    ApiException.unwrap(failure) instanceof ApiException error
                            && error.getStatus() == 404
                        ? retry.handle(request)
                        : CompletableFuture.failedFuture(failure));
  }

  /** A known table is returned even while the node is not serving: the append decides. */
  public static TableDefinition getTable(ClusterView cluster, Request request) {
    String name = request.getPathParameter();
    return cluster
        .catalog()
        .findTable(name)
        .orElseThrow(
            () -> {
              checkServing(cluster);
              return createNotFound(
                  "table",
                  name,
                  request.getUser(),
                  cluster.catalog().tables().stream().map(TableDefinition::name).toList());
            });
  }

  public static ViewDefinition getView(ClusterView cluster, Request request) {
    String name = request.getPathParameter();
    checkServing(cluster);
    if (cluster.catalog().findQuery(name).isPresent() && request.getUser().canDescribe(name)) {
      throw new ApiException(
          404,
          "unknown_view",
          "view '"
              + name
              + "' has no aggregate, so it is a named query that publishes nothing;"
              + " use CREATE MATERIALIZED VIEW, or read it in a view with a window and GROUP BY");
    }
    Optional<TableDefinition> table = cluster.catalog().findTable(name);
    if (table.isPresent() && request.getUser().canDescribe(name)) {
      String remedy =
          table.get().isKeyed()
              ? "read a row by its key with spillway row, or GET /v1/tables/%s/rows"
              : "publish its events with CREATE MATERIALIZED VIEW name AS SELECT * FROM %s";
      throw new ApiException(
          404,
          "unknown_view",
          ("'%s' is a table, which publishes nothing; " + remedy).formatted(name, name));
    }
    return cluster
        .catalog()
        .findView(name)
        .orElseThrow(
            () ->
                createNotFound(
                    "view",
                    name,
                    request.getUser(),
                    cluster.catalog().views().stream().map(ViewDefinition::name).toList()));
  }

  public static void checkServing(ClusterView cluster) {
    if (!cluster.isServing()) {
      throw ApiException.forUnavailableNode(
          "node "
              + cluster.nodeId()
              + " is not in contact with the cluster; retry on another node");
    }
  }

  private static ApiException createNotFound(
      String kind, String name, User user, List<String> allNames) {
    List<String> knownNames = allNames.stream().filter(user::canDescribe).toList();
    String known =
        knownNames.isEmpty() ? "none is defined" : "defined: " + String.join(", ", knownNames);
    return new ApiException(
        404, "unknown_" + kind, "no " + kind + " is named '" + name + "'; " + known);
  }
}
