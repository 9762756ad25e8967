package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway explain}: prints both shapes of a view's plan. */
@Command(
    name = "explain",
    header = "Show the steady and the burst plan of a view or query.",
    description = {"Nothing is deployed. With no argument, every view is explained.", ""},
    footerHeading = "%nExamples:%n",
    footer = {"  spillway explain top_products", "  spillway explain --file new_view.sql"})
public final class ExplainCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "VIEW_OR_SQL",
      description = "The name of a deployed view, a query, or a CREATE VIEW statement.")
  private @Nullable String viewOrSql;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read the SQL from a file, or - for standard input.")
  private @Nullable Path file;

  @Override
  boolean isReadOnly() {
    return true;
  }

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    if (file != null && viewOrSql != null) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT, "give either VIEW_OR_SQL or --file, not both");
    }
    String text = file != null ? InputFiles.readText(file) : viewOrSql;
    if (text != null) {
      printPlan(client, text);
      return;
    }
    JsonNode views = client.getJson("/v1/catalog").path("views");
    for (JsonNode view : views) {
      printPlan(client, view.path("name").asText());
      getOutput().println();
    }
    if (views.isEmpty()) {
      getOutput().println("no views are defined");
    }
  }

  private void printPlan(ApiClient client, String text)
      throws CommandException, InterruptedException {
    JsonNode response = client.postQuery("/v1/explain", text);
    getOutput().println(response.path("plan").asText().stripTrailing());
  }
}
