package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway sql}: applies DDL to a running cluster. */
@Command(
    name = "sql",
    header = "Create, change and drop tables, views and functions.",
    description = {
      "Each argument and each file is one script, applied entirely or not at all. Files come first."
          + " With neither, the script is read from standard input.",
      ""
    },
    footerHeading = "%nExamples:%n",
    footer = {"  spillway sql --file curio.sql", "  spillway sql 'DROP VIEW top_sellers'"})
public final class SqlCommand extends ClientCommand {
  @Parameters(paramLabel = "SQL", description = "Statements, separated by semicolons.")
  private List<String> scripts = new ArrayList<>();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "A file of statements, or - for standard input. Repeatable.")
  private List<Path> files = new ArrayList<>();

  private record Script(String errorSuffix, String text) {}

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    for (Script script : readScripts()) {
      try {
        printChanges(client.postText("/v1/sql", script.text(), Idempotency.NOT_IDEMPOTENT));
      } catch (CommandException e) {
        throw e.getExitCode() == CommandException.EXIT_REJECTED
            ? e.withSuffix(script.errorSuffix())
            : e;
      }
    }
  }

  private List<Script> readScripts() throws CommandException {
    List<Script> result = new ArrayList<>();
    boolean hasNoSource = files.isEmpty() && scripts.isEmpty();
    for (Path file : hasNoSource ? List.of(InputFiles.STANDARD_INPUT) : files) {
      result.add(
          new Script(" (in " + InputFiles.getDisplayName(file) + ")", InputFiles.readText(file)));
    }
    for (String script : scripts) {
      if (script.matches("\\S+\\.sql")) {
        throw new CommandException(
            CommandException.EXIT_INVALID_INPUT,
            "'" + script + "' is not a statement; to apply that file, use --file " + script);
      }
      result.add(new Script("", script));
    }
    return result;
  }

  private void printChanges(JsonNode response) {
    JsonNode changes = response.path("changes");
    for (JsonNode change : changes) {
      getOutput()
          .printf(
              "%s %s %s%s%n",
              change.path("action").asText(),
              change.path("type").asText(),
              change.path("name").asText(),
              describeEffect(change, response));
    }
    if (changes.isEmpty()) {
      getOutput().println("no changes");
    }
  }

  private static String describeEffect(JsonNode change, JsonNode response) {
    if (change.path("discarded_window_count").asInt() > 0) {
      return ", discarding %s unpublished windows from %s with %s events"
          .formatted(
              change.path("discarded_window_count").asText(),
              change.path("discarded_from").asText(),
              change.path("discarded_event_count").asText());
    }
    boolean isReplacedView =
        change.path("action").asText().equals("replaced")
            && change.path("type").asText().equals("view");
    return isReplacedView ? ", effective by " + response.path("effective_time").asText() : "";
  }
}
