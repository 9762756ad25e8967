package dev.spillway.server.http.cluster;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import java.util.List;

/** Resolves names in request paths. A node with a possibly stale catalog answers 503, not 404. */
public final class CatalogLookup {
  private CatalogLookup() {}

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
