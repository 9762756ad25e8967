package dev.spillway.cli.client;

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
    client.sendAndIgnoreBody(
        "/v1/init", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()));
    printDiagnostic("creating the cluster");
    client.waitUntilReady();
    getOutput().println("the cluster is ready");
  }
}
