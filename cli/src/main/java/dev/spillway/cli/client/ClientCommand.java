package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The connection options, error reporting and exit codes that all client commands share. */
@Command(
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false,
    abbreviateSynopsis = true,
    usageHelpAutoWidth = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Success.",
      "1:The cluster rejected the request.",
      "2:Invalid arguments, unreadable input or unwritable output.",
      "3:No node answered, or the cluster stayed overloaded, until the timeout."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields
abstract class ClientCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connectionOptions;

  private final StandardOutput standardOutput = new StandardOutput();

  /** UTF-8 in any locale, and not System.out, which would hide a closed pipe. */
  private final PrintWriter output = new PrintWriter(standardOutput, true, StandardCharsets.UTF_8);

  abstract void execute(ApiClient client) throws CommandException, InterruptedException;

  /**
   * Returns whether the output is the command's only effect, so that it fails without it. A change
   * that has committed must not look failed, because a script would repeat it.
   */
  boolean isReadOnly() {
    return false;
  }

  @Override
  public final Integer call() throws InterruptedException {
    try (ApiClient client = connectionOptions.createClient(this::printDiagnostic)) {
      checkArgumentsDecoded();
      execute(client);
      if (isReadOnly()) {
        output.flush();
        standardOutput.checkWritten();
      }
      return 0;
    } catch (CommandException e) {
      printDiagnostic("error: " + e.getMessage());
      return e.getExitCode();
    } finally {
      getOutput().flush();
    }
  }

  /** The JVM replaces what the locale cannot decode, which would change a key or a literal. */
  private void checkArgumentsDecoded() throws CommandException {
    for (String argument : spec.commandLine().getParseResult().originalArgs()) {
      if (argument.contains("\uFFFD")) {
        throw new CommandException(
            CommandException.EXIT_INVALID_INPUT,
            "argument '" + argument + "' is not valid in this locale; set LC_ALL=C.UTF-8");
      }
    }
  }

  final PrintWriter getOutput() {
    return output;
  }

  /** Prints one line to standard error, so that standard output holds only results. */
  final void printDiagnostic(String message) {
    PrintWriter errorOutput = spec.commandLine().getErr();
    errorOutput.println(message);
    errorOutput.flush();
  }

  static Function<JsonNode, List<String>> selectFields(String... fields) {
    return item -> List.of(fields).stream().map(field -> item.path(field).asText("-")).toList();
  }

  final void printTable(
      List<String> header, JsonNode items, Function<JsonNode, List<String>> toRow) {
    if (items.isEmpty()) {
      return;
    }
    List<List<String>> rows = new ArrayList<>(List.of(header));
    items.forEach(item -> rows.add(toRow.apply(item)));
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < header.size(); column++) {
      int index = column;
      int width = rows.stream().mapToInt(row -> row.get(index).length()).max().orElseThrow();
      format.append("%-").append(width + 2).append('s');
    }
    getOutput().println();
    rows.forEach(
        row ->
            getOutput().println(String.format(format.toString(), row.toArray()).stripTrailing()));
  }
}
