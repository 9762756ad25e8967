package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spillway upgrade}: ends a rolling upgrade. */
@Command(
    name = "upgrade",
    header = "Show each process's release, and commit the next feature level.",
    description = {
      "Run it once all nodes, launchers and workers have the new release. Until then, each of them can"
          + " go back to the old one. Afterwards none can. See \"Upgrade\" in docs/operations.md.",
      ""
    })
public final class UpgradeCommand extends ClientCommand {
  private static final String PATH = "/v1/upgrade";

  @Option(names = "--dry-run", description = "Only show whether the level can be committed.")
  private boolean isDryRun;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    JsonNode status = client.getJson(PATH);
    getOutput().println("the cluster is at feature level " + status.path("feature_level"));
    printTable(
        List.of("PROCESS", "NAME", "VERSION", "MIN_LEVEL", "MAX_LEVEL"),
        status.path("processes"),
        selectFields("role", "name", "version", "min_feature_level", "max_feature_level"));
    getOutput().println();
    JsonNode level = status.path("next_feature_level");
    if (level.isNull()) {
      getOutput().println("nothing to commit: no process supports a higher level");
    } else if (status.hasNonNull("refusal_reason")) {
      throw new CommandException(
          CommandException.EXIT_REJECTED,
          "feature level %s cannot be committed: %s"
              .formatted(level, status.path("refusal_reason").asText()));
    } else if (isDryRun) {
      getOutput().println("feature level " + level + " can be committed");
    } else {
      client.sendConditionally(
          "POST", PATH, "{\"feature_level\": " + level + "}", Idempotency.IDEMPOTENT);
      getOutput().println("committed feature level " + level);
    }
  }
}
