package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway drain}: removes a node from the cluster. */
@Command(
    name = "drain",
    header = "Move a node's work and data to the others, and remove it.",
    description = {
      "The node may be running or lost for good. A running node exits with code 0 once it has left, so name another one with --url.",
      ""
    })
public final class DrainCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Parameters(paramLabel = "NODE_ID", description = "The id that spillway status shows.")
  private int nodeId;

  @Option(names = "--no-wait", description = "Return once the removal has started.")
  private boolean skipsWait;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    client.sendConditionally("POST", "/v1/nodes/" + nodeId + "/drain", "", Idempotency.IDEMPOTENT);
    printDiagnostic("draining node " + nodeId);
    if (skipsWait) {
      return;
    }
    String printedMessage = "";
    JsonNode status = client.getJson("/v1/status");
    while (!hasLeft(status)) {
      String message = findWaitReason(status).orElse(printedMessage);
      if (!message.equals(printedMessage)) {
        printDiagnostic("waiting: " + message);
        printedMessage = message;
      }
      Thread.sleep(POLL_INTERVAL);
      status = client.getJson("/v1/status");
    }
    getOutput().println("node " + nodeId + " has left the cluster");
  }

  private Optional<String> findWaitReason(JsonNode status) {
    JsonNode data = status.path("unavailable_data");
    if (data.path("node_ids").valueStream().anyMatch(id -> id.asInt() == nodeId)) {
      return Optional.of(
          data.path("message").asText() + ". See \"Lost data\" in docs/operations.md");
    }
    JsonNode nodes = status.path("nodes");
    if (!nodes.isEmpty()
        && nodes.valueStream().noneMatch(node -> node.path("state").asText().equals("live"))) {
      return Optional.of(
          "all other nodes are down or draining. Start one that is down, or add a node");
    }
    boolean isVoter = false;
    List<Integer> failedIds = new ArrayList<>();
    for (JsonNode node : nodes) {
      if (node.path("id").asInt() == nodeId) {
        isVoter = node.path("voter").asBoolean() && !node.path("state").asText().equals("down");
      } else if (node.path("state").asText().equals("down") || node.path("disk_full").asBoolean()) {
        failedIds.add(node.path("id").asInt());
      }
    }
    return isVoter && !failedIds.isEmpty()
        ? Optional.of(
            "the vote of node %d may be needed while nodes %s are down or have full disks. Repair or drain them, or add a node"
                .formatted(nodeId, failedIds))
        : Optional.empty();
  }

  /** A node that has just started lists no members at all. */
  private boolean hasLeft(JsonNode status) {
    JsonNode nodes = status.path("nodes");
    return !nodes.isEmpty()
        && nodes.valueStream().noneMatch(node -> node.path("id").asInt() == nodeId);
  }
}
