package dev.spillway.cli.client;

import dev.spillway.cli.client.ApiClient.Idempotency;
import dev.spillway.cli.cluster.NodeScaler;
import dev.spillway.cli.cluster.Provisioner;
import dev.spillway.server.config.Plugins;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spillway autoscale}: runs the {@link NodeScaler} with a user's {@link Provisioner}. */
@Command(name = "autoscale", header = "Add nodes in a lasting burst, and drain them afterwards.")
public final class AutoscaleCommand extends ClientCommand {
  @Option(
      names = "--provisioner",
      paramLabel = "CLASS",
      required = true,
      description = "A service provider of dev.spillway.cli.cluster.Provisioner.")
  private String className = "";

  @Option(
      names = "--nodes",
      paramLabel = "N",
      required = true,
      description = "The number of permanent nodes. Added nodes get the ids from N.")
  private int nodeCount;

  @Option(
      names = "--max-nodes",
      paramLabel = "N",
      required = true,
      description = "The number of nodes in a burst.")
  private int maxNodeCount;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    if (nodeCount < 1 || maxNodeCount < nodeCount) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT,
          "--nodes is %d, expected 1 to --max-nodes, which is %d"
              .formatted(nodeCount, maxNodeCount));
    }
    NodeScaler scaler =
        new NodeScaler(
            Plugins.loadProvider(Provisioner.class, "--provisioner", className),
            nodeId -> sendDrainRequest(client, "DELETE", nodeId),
            nodeId -> sendDrainRequest(client, "POST", nodeId),
            nodeCount,
            maxNodeCount,
            NodeScaler.DEFAULT_IDLE_MILLIS);
    pollLoad(client, scaler::update, this::printDiagnostic);
  }

  /** Throws if the first request fails or a later one is rejected, and waits out any outage. */
  static void pollLoad(
      ApiClient client, Consumer<NodeScaler.Load> listener, Consumer<String> diagnostics)
      throws CommandException, InterruptedException {
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        NodeScaler.Load.parseStatus(client.getJson("/v1/status"))
            .ifPresentOrElse(listener, client::switchNode);
      } catch (CommandException e) {
        if (isFirst || e.getExitCode() != CommandException.EXIT_UNAVAILABLE) {
          throw e;
        }
        diagnostics.accept("retrying: " + e.getMessage());
      }
      Thread.sleep(NodeScaler.SAMPLE_INTERVAL);
    }
  }

  /** A failure is only reported, because the scaler repeats a request that had no effect. */
  private void sendDrainRequest(ApiClient client, String method, int nodeId) {
    String path = "/v1/nodes/" + nodeId + "/drain";
    try {
      client.sendConditionally(method, path, "", Idempotency.IDEMPOTENT);
    } catch (CommandException e) {
      printDiagnostic(method + " " + path + " failed: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
