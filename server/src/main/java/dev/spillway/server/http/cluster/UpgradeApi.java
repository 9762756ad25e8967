package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.codec.Release;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.UpgradeService;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.transport.RemoteProcess;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shows the releases of the cluster's processes, and commits a feature level. */
public final class UpgradeApi {
  public static final int MAX_BODY_BYTES = 1024;

  private final NodeService node;

  public UpgradeApi(NodeService node) {
    this.node = node;
  }

  public CompletableFuture<Response> getProgress(Request request) {
    return node.getUpgrades()
        .getProgress()
        .thenApplyAsync(
            progress -> Response.ofJson(200, describeProgress(progress)), request.getEventLoop());
  }

  /** The request names its level, so a repeated or delayed one cannot commit another. */
  public CompletableFuture<Response> commitLevel(Request request, Precondition precondition) {
    JsonNode body = Json.decode(request.getBodyText());
    JsonNode level = body.path("feature_level");
    if (body.size() != 1 || !level.isInt()) {
      throw ApiException.forInvalidRequest(
          "the body must be a JSON object with the integer feature_level, and no other member");
    }
    return node.getUpgrades()
        .commitLevel(level.asInt(), precondition)
        .thenApply(
            refusalReason -> {
              if (refusalReason.isPresent()) {
                throw new ApiException(
                    409,
                    "upgrade_refused",
                    "feature level " + level + " was not committed: " + refusalReason.get());
              }
              return Response.ofJson(200, body);
            });
  }

  private static ObjectNode describeProgress(UpgradeService.Progress progress) {
    Optional<Integer> nextLevel = progress.findNextLevel();
    ObjectNode json =
        Json.createObject()
            .put("feature_level", progress.featureLevel())
            .put("next_feature_level", nextLevel.orElse(null))
            .put("refusal_reason", nextLevel.flatMap(_ -> progress.refusalReason()).orElse(null));
    ArrayNode processes = json.putArray("processes");
    progress
        .releasesByNodeId()
        .forEach((nodeId, release) -> processes.add(describeProcess("node", "" + nodeId, release)));
    for (RemoteProcess process : progress.processes()) {
      processes.add(describeProcess(process.getRoleName(), process.host(), process.release()));
    }
    return json;
  }

  private static ObjectNode describeProcess(String role, String name, Release release) {
    return Json.createObject()
        .put("role", role)
        .put("name", name)
        .put("version", release.version())
        .put("min_feature_level", release.minLevel())
        .put("max_feature_level", release.maxLevel());
  }
}
