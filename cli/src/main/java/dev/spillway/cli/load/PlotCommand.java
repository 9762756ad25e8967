package dev.spillway.cli.load;

import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.report.ReportPlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway load plot}. */
@Command(
    name = "plot",
    mixinStandardHelpOptions = true,
    header = "Draw the input rate, workers and delay of one or more reports as an SVG image.")
final class PlotCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "LABEL=FILE", description = "A JSON report of a run.")
  private Map<String, Path> filesByLabel = new LinkedHashMap<>();

  @Option(names = "--output", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
  private Path outputFile = Path.of("load.svg");

  @Override
  public Integer call() throws IOException {
    SequencedMap<String, LoadReport> reports = new LinkedHashMap<>();
    for (Map.Entry<String, Path> entry : filesByLabel.entrySet()) {
      reports.put(entry.getKey(), LoadReport.readFrom(entry.getValue()));
    }
    Files.writeString(outputFile, ReportPlot.drawSvg(reports));
    return 0;
  }
}
