package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;

/** {@code spillway wait}: paces a rolling restart. See journal/feature-levels.md. */
@Command(
    name = "wait",
    header = "Wait after a node's restart until the next node may be stopped.",
    description = {
      "Name the restarted node with --url. The command returns when that node is ready, all nodes are live and have all their work, and no view is loading its state.",
      ""
    })
public final class WaitCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int LAST_RAMP_STEP = 5;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    client.retryFirstConnection();
    client.waitUntilReady();
    long deadlineNanos = System.nanoTime() + client.getRetryTimeout().toNanos();
    String printedReason = "";
    Optional<String> reason = findWaitReason(client.getJson("/v1/status"));
    while (reason.isPresent()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            CommandException.EXIT_UNAVAILABLE,
            "%s after %d s".formatted(reason.get(), client.getRetryTimeout().toSeconds()));
      }
      if (!reason.get().equals(printedReason)) {
        printedReason = reason.get();
        printDiagnostic("waiting: " + printedReason);
      }
      Thread.sleep(POLL_INTERVAL);
      reason = findWaitReason(client.getJson("/v1/status"));
    }
    getOutput().println("the next node may be stopped");
  }

  /**
   * The leader of a large cluster has no other work, and any other leader that lacks it resigns.
   */
  static Optional<String> findWaitReason(JsonNode status) {
    if (!status.path("serving").asBoolean()) {
      return Optional.of("node " + status.path("node") + " is not serving");
    }
    for (JsonNode node : status.path("nodes")) {
      String state = node.path("state").asText();
      if (!state.equals("live")) {
        return Optional.of("node " + node.path("id") + " is " + state);
      }
      if (node.path("ramp_step").asInt() < LAST_RAMP_STEP
          && !node.path("id").equals(status.path("sequencer_leader"))) {
        return Optional.of("node " + node.path("id") + " does not have all its work");
      }
    }
    return status
        .path("views")
        .valueStream()
        .filter(view -> view.path("loading_state").asBoolean())
        .findFirst()
        .map(view -> "view " + view.path("name").asText() + " is loading its state");
  }
}
