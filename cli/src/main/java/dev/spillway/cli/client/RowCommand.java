package dev.spillway.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway row}: prints or deletes one row of a keyed table. */
@Command(
    name = "row",
    header = "Print or delete a row of a table with a PRIMARY KEY.",
    description = {"The row includes every change that was acknowledged before.", ""},
    footerHeading = "%nExamples:%n",
    footer = {
      "  spillway row products product_id=7",
      "  spillway row --delete products product_id=7"
    })
public final class RowCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The keyed table.")
  private String table = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COLUMN=VALUE",
      description = "One for each column of the primary key.")
  private Map<String, String> key = new LinkedHashMap<>();

  @Option(names = "--delete", description = "Delete the row, if it exists.")
  private boolean isDeletion;

  @Override
  boolean isReadOnly() {
    return !isDeletion;
  }

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    String path =
        key.entrySet().stream()
            .map(
                entry ->
                    "key."
                        + ApiClient.encodeComponent(entry.getKey())
                        + "="
                        + ApiClient.encodeComponent(entry.getValue()))
            .collect(
                Collectors.joining(
                    "&", "/v1/tables/" + ApiClient.encodeComponent(table) + "/rows?", ""));
    HttpRequest.Builder request =
        isDeletion
            ? HttpRequest.newBuilder()
                .DELETE()
                .header("Idempotency-Key", UUID.randomUUID().toString())
            : HttpRequest.newBuilder();
    // The body is printed unparsed, so that numbers keep their digits.
    try (InputStream body = client.send(path, request, ApiClient.Idempotency.IDEMPOTENT)) {
      String text = new String(body.readAllBytes(), StandardCharsets.UTF_8);
      getOutput().println(isDeletion ? "deleted" : text.strip());
    } catch (IOException e) {
      throw new CommandException(
          CommandException.EXIT_UNAVAILABLE, "cannot read the response: " + e.getMessage());
    }
  }
}
