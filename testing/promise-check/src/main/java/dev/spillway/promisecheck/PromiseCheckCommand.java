package dev.spillway.promisecheck;

import dev.spillway.promisecheck.check.Checker;
import dev.spillway.promisecheck.check.Report;
import dev.spillway.promisecheck.client.RecordOptions;
import dev.spillway.promisecheck.client.Recorder;
import dev.spillway.promisecheck.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command line. See docs/promise-check.md. */
@Command(
    name = "promise-check",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class PromiseCheckCommand {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PromiseCheckCommand()).execute(arguments));
  }

  @Command(
      name = "record",
      description = "Loads a new cluster that has schema.sql, and writes the history.")
  void recordHistory(@Mixin RecordOptions options, @Parameters(paramLabel = "HISTORY") Path path)
      throws IOException, InterruptedException {
    Recorder.recordHistory(options, path);
  }

  @Command(
      name = "check",
      description = "Checks a history. Exits with code 1 if a promise is violated.")
  int checkHistory(@Parameters(paramLabel = "HISTORY") Path path) throws IOException {
    Report report = Checker.checkHistory(HistoryFile.read(path));
    System.out.print(report.format());
    return report.getViolatedPromises().isEmpty() ? 0 : 1;
  }
}
