package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import dev.spillway.cli.cluster.SqlMessages;
import dev.spillway.sql.SqlFile;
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

  @Option(
      names = "--replace",
      description =
          "Apply all files as one script in which CREATE replaces a definition, as a new cluster"
              + " applies sql.files.")
  private boolean replacesDefinitions;

  private record Script(String errorSuffix, String text) {}

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    if (replacesDefinitions) {
      applyFiles(client);
      return;
    }
    for (Script script : readScripts()) {
      try {
        printChanges(
            client.sendConditionally("POST", "/v1/sql", script.text(), Idempotency.NOT_IDEMPOTENT));
      } catch (CommandException e) {
        throw e.getExitCode() == CommandException.EXIT_REJECTED
            ? e.withSuffix(script.errorSuffix())
            : e;
      }
    }
  }

  private void applyFiles(ApiClient client) throws CommandException, InterruptedException {
    if (files.isEmpty() || !scripts.isEmpty()) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT, "--replace needs --file, and takes no SQL argument");
    }
    List<SqlFile> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(new SqlFile(InputFiles.getDisplayName(file), InputFiles.readText(file)));
    }
    String body = SqlMessages.formatRequest(contents, false);
    printChanges(
        client.sendConditionally("POST", "/v1/sql/files", body, Idempotency.NOT_IDEMPOTENT));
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
    List<String> changes = SqlMessages.describeChanges(response);
    (changes.isEmpty() ? List.of("no changes") : changes).forEach(getOutput()::println);
    SqlMessages.listDiagnostics(response).forEach(this::printDiagnostic);
  }
}
