package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.codec.Release;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.UnavailableData;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterStatus.NodeStatus;
import dev.spillway.server.api.ClusterStatus.RejectedProducer;
import dev.spillway.server.api.ClusterStatus.TableProducers;
import dev.spillway.server.api.ClusterStatus.TableStatus;
import dev.spillway.server.api.ClusterStatus.ViewStatus;
import dev.spillway.server.api.ClusterStatus.WaitingView;
import dev.spillway.server.api.ClusterStatus.WatermarkStatus;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Cluster state, probes and draining. */
public final class StatusApi {
  private static final long STATUS_TIMEOUT_SECONDS = 5;

  private final NodeService node;

  public StatusApi(NodeService node) {
    this.node = node;
  }

  /** Answers also while the node is not serving, when an operator needs it most. */
  public CompletableFuture<Response> getStatus(Request request) {
    return requestStatus()
        .thenApplyAsync(
            status -> Response.ofJson(200, describeStatus(status)), request.getEventLoop());
  }

  /** The round trip through the main loop shows that the process is not stuck. */
  public CompletableFuture<Response> checkLiveness() {
    return requestStatus().thenApply(_ -> Response.ofText(200, "ok"));
  }

  public Response checkReadiness() {
    return node.getUnreadyReason()
        .map(reason -> Response.ofText(503, reason))
        .orElseGet(() -> Response.ofText(200, "ok"));
  }

  public CompletableFuture<Response> initializeCluster(Request request) {
    return node.requestInit()
        .thenApplyAsync(
            refusal -> {
              if (refusal.isEmpty()) {
                return Response.ofJson(202, Json.createObject().put("state", "creating"));
              }
              String reason = refusal.get().reason();
              throw refusal.get().isRetriable()
                  ? ApiException.forUnavailableNode(reason)
                  : new ApiException(409, "cluster_exists", reason);
            },
            request.getEventLoop());
  }

  public CompletableFuture<Response> drainNode(Request request, Precondition precondition) {
    int nodeId = parseNodeId(request);
    ClusterView cluster = node.getCluster();
    CatalogLookup.checkServing(cluster);
    if (cluster.membership().findByNodeId(nodeId).isEmpty()) {
      throw new ApiException(404, "unknown_node", "the cluster has no node " + nodeId);
    }
    return node.drainNode(nodeId, precondition)
        .thenApply(
            isDraining -> {
              if (!isDraining) {
                throw new ApiException(409, "last_node", "node " + nodeId + " is the last node");
              }
              return Response.ofJson(
                  202, Json.createObject().put("id", nodeId).put("state", "draining"));
            });
  }

  public CompletableFuture<Response> readmitNode(Request request, Precondition precondition) {
    int nodeId = parseNodeId(request);
    return node.readmitNode(nodeId, precondition)
        .thenApply(
            isReadmitted -> {
              if (!isReadmitted) {
                throw new ApiException(
                    404, "unknown_node", "no completed drain has removed node " + nodeId);
              }
              return Response.ofJson(200, Json.createObject().put("id", nodeId));
            });
  }

  private static int parseNodeId(Request request) {
    return Request.parseInt("the node id", request.getPathParameter(), 0, Integer.MAX_VALUE);
  }

  private CompletableFuture<ClusterStatus> requestStatus() {
    return node.getStatus().orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private ObjectNode describeStatus(ClusterStatus status) {
    ClusterView cluster = node.getCluster();
    ObjectNode json =
        Json.createObject()
            .put("node", status.nodeId())
            .put("serving", cluster.isServing())
            .put("unready_reason", node.getUnreadyReason().orElse(null))
            .put("time", Json.formatTime(status.timeMillis()))
            .put("replicated_until", Json.formatTime(status.replicatedUntilMillis()))
            .put(
                "sequencer_leader",
                status.sequencerLeader() < 0 ? null : Integer.valueOf(status.sequencerLeader()))
            .put("plan", status.isReshaped() ? "burst" : "steady")
            .put("plan_epoch", status.planEpoch())
            .put("worker_count", status.workerCount())
            .put("key_group_count", cluster.keyGroupOwners().getSlotCount())
            .put("event_count", status.eventCount())
            .put("dead_letter_count", status.deadLetterCount())
            .put("delay_ms", status.delayMillis())
            .put("feature_level", status.featureLevel());
    json.putArray("tables").addAll(status.tables().stream().map(StatusApi::describeTable).toList());
    json.putArray("views").addAll(status.views().stream().map(StatusApi::describeView).toList());
    json.putArray("waiting_views")
        .addAll(status.waitingViews().stream().map(StatusApi::describeWaitingView).toList());
    json.putArray("producers")
        .addAll(status.producers().stream().map(StatusApi::describeProducers).toList());
    json.putArray("nodes").addAll(status.nodes().stream().map(StatusApi::describeNode).toList());
    json.set("placement", describePlacement(status.placement()));
    json.set(
        "damaged_windows", SkipApi.describeWindows(status.damagedWindows(), cluster.catalog()));
    json.putArray("lost_commits")
        .addAll(status.lostCommits().stream().map(StatusApi::describeLostCommits).toList());
    return json.set(
        "unavailable_data",
        status.unavailableData().map(StatusApi::describeUnavailableData).orElse(null));
  }

  private static ObjectNode describeLostCommits(LostCommits loss) {
    return Json.createObject()
        .put("from", Json.formatTime(loss.startMillis()))
        .put("to", Json.formatTime(loss.endMillis()))
        .put("message", loss.describe());
  }

  private static ObjectNode describePlacement(PlacementReport placement) {
    ObjectNode json =
        Json.createObject()
            .put("under_replicated_chunk_count", placement.underReplicatedChunkCount())
            .put("single_zone_chunk_count", placement.singleZoneChunkCount())
            .put("misplaced_chunk_count", placement.misplacedChunkCount());
    placement.warnings().forEach(json.putArray("warnings")::add);
    return json;
  }

  private static ObjectNode describeUnavailableData(UnavailableData data) {
    ObjectNode json =
        Json.createObject()
            .put("chunk_count", data.chunkCount())
            .put("message", data.formatMessage());
    data.nodeIds().forEach(json.putArray("node_ids")::add);
    return json;
  }

  private static ObjectNode describeTable(TableStatus table) {
    Optional<Refusal> refusal = table.refusals().stream().findFirst();
    Optional<Watermark.Wait> wait = table.watermark().flatMap(WatermarkStatus::hold);
    return Json.createObject()
        .put("name", table.name())
        .put("delay_ms", table.delayMillis())
        .put("stored_bytes", table.rows().map(ClusterStatus.StoredRows::byteCount).orElse(null))
        .put(
            "skipped_change_count",
            table.rows().map(ClusterStatus.StoredRows::skippedRecordCount).orElse(null))
        .put(
            "watermark",
            table
                .watermark()
                .map(WatermarkStatus::timeMillis)
                .filter(millis -> millis > 0)
                .map(Json::formatTime)
                .orElse(null))
        .put(
            "watermark_mode",
            table
                .watermark()
                .map(watermark -> watermark.mode().name().toLowerCase(Locale.ROOT))
                .orElse(null))
        .put("watermark_reason", wait.map(Watermark.Wait::cause).orElse(null))
        .put("watermark_writer", wait.flatMap(Watermark.Wait::writer).orElse(null))
        .put(
            "watermark_forced_time",
            table
                .watermark()
                .map(WatermarkStatus::forcedMillis)
                .filter(millis -> millis > 0)
                .map(Json::formatTime)
                .orElse(null))
        .put("refusal_cause", refusal.map(StatusApi::getCauseName).orElse(null))
        .put("refusal_reason", refusal.map(Refusal::reason).orElse(null));
  }

  private static ObjectNode describeView(ViewStatus view) {
    ObjectNode json =
        Json.createObject()
            .put("name", view.name())
            .put("delay_ms", view.delayMillis())
            .put("row_count", view.rowCount())
            .put("state_bytes", view.stateBytes())
            .put("loading_state", view.isLoadingState())
            .put("late_event_count", view.lateEventCount().orElse(null));
    view.stages().forEach(json.putArray("stages")::add);
    return json;
  }

  private static ObjectNode describeWaitingView(WaitingView view) {
    Optional<Command.MarkPoisonRecord> mark = view.stall().poisonMark();
    return Json.createObject()
        .put("view", view.name())
        .put("node", view.nodeId())
        .put("partition", mark.map(Command.MarkPoisonRecord::partition).orElse(null))
        .put("offset", mark.map(Command.MarkPoisonRecord::offset).orElse(null))
        .put("message", view.stall().formatMessage(view.name()));
  }

  static String getCauseName(Refusal refusal) {
    return refusal.cause().name().toLowerCase(Locale.ROOT);
  }

  private static ObjectNode describeProducers(TableProducers producers) {
    ObjectNode json =
        Json.createObject()
            .put("table", producers.table())
            .put("kafka_state_count", producers.usage().kafkaStateCount())
            .put("http_producer_count", producers.usage().httpProducerCount())
            .put("idempotency_key_count", producers.usage().idempotencyKeyCount())
            .put("refusal_reason", producers.usage().refusalReason().orElse(null));
    ArrayNode clients = json.putArray("non_idempotent_clients");
    for (RejectedProducer producer : producers.rejected()) {
      clients
          .addObject()
          .put("client_id", producer.clientId())
          .put("rejected_batch_count", producer.batchCount())
          .put("last_time", Json.formatTime(producer.lastMillis()));
    }
    return json;
  }

  private static ObjectNode describeNode(NodeStatus status) {
    Member member = status.member();
    NodeReport report = status.report();
    return Json.createObject()
        .put("id", member.nodeId())
        .put("zone", member.getZone().isEmpty() ? null : member.getZone())
        .put("version", status.release().map(Release::version).orElse(null))
        .put("state", getStateName(member))
        .put("since", Json.formatTime(member.sinceMillis()))
        .put("voter", status.isVoter())
        .put("ramp_step", member.rampStep())
        .put("http_address", member.addresses().http().toString())
        .put("kafka_address", member.addresses().kafka().toString())
        .put("plan", report.isReshaped() ? "burst" : "steady")
        .put("worker_count", report.workerCount())
        .put("backlog_ms", report.backlogMillis())
        .put("event_count", status.eventCount())
        .put("disk_full", status.isDiskFull())
        .put("overload_reason", report.findOverloadReason().orElse(null));
  }

  static String getStateName(Member member) {
    if (!member.isResponsive()) {
      return "down";
    }
    return member.isDraining() ? "draining" : "live";
  }
}
