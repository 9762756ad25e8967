package dev.spillway.cli.client;

import dev.spillway.cli.client.ApiClient.Idempotency;
import java.io.IOException;
import java.net.http.HttpRequest;
import picocli.CommandLine.Command;

/** {@code spillway init}: creates a cluster from its seeds. */
@Command(
    name = "init",
    header = "Create a cluster, once, from seeds that are all running and empty.",
    description = {
      "Name any seed with --url. The command waits for the seeds to start, and returns when that node is ready. It fails if a seed already belongs to a cluster.",
      "Do not run it as part of a node's start: a seed that has lost its disk must wait for its cluster.",
      ""
    })
public final class InitCommand extends ClientCommand {
  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    client.retryFirstConnection();
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody());
      client.send("/v1/init", request, Idempotency.IDEMPOTENT).close();
      printDiagnostic("creating the cluster");
      client.send("/readyz", HttpRequest.newBuilder(), Idempotency.IDEMPOTENT).close();
    } catch (IOException e) {
      throw new CommandException(
          CommandException.EXIT_UNAVAILABLE, "cannot read the response: " + e.getMessage());
    }
    getOutput().println("the cluster is ready");
  }
}
