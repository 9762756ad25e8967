package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code spillway skip windows}: gives up the windows whose input is lost. */
@Command(
    name = "windows",
    header = "Give up the windows of a table whose input is lost.",
    description = {
      "These are the windows that spillway status shows as damaged. Each is published without rows,"
          + " and its receipt has a skipped_count. All other windows are published as usual, and the"
          + " table accepts input again. This cannot be undone, even if the lost nodes return.",
      ""
    },
    footerHeading = "%nExample:%n",
    footer = "  spillway skip windows events")
@SuppressWarnings("NullAway.Init") // picocli injects the fields
final class SkipWindowsCommand extends ClientCommand {
  @Parameters(paramLabel = "TABLE", description = "The table whose input is refused.")
  private String table;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    JsonNode response =
        client.sendConditionally(
            "POST",
            "/v1/tables/" + ApiClient.encodeComponent(table) + "/skip-windows",
            "",
            Idempotency.IDEMPOTENT);
    response
        .path("windows")
        .forEach(window -> getOutput().println("skipped: " + formatWindow(window)));
  }

  static String formatWindow(JsonNode window) {
    return "%s from %s to %s, with %s records"
        .formatted(
            window.path("output").asText(),
            window.path("window_start").asText(),
            window.path("window_end").asText(),
            window.path("record_count"));
  }
}
