package dev.spillway.cli.client;

import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.server.http.ingest.EventReader;
import dev.spillway.server.http.ingest.StrictGzipInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway produce}: sends files of events to a table, each event exactly once. */
@Command(
    name = "produce",
    header = "Send NDJSON or a JSON array of events to a table.",
    description = {
      "Requests are retried on the next --url without being counted twice. A line that is not a JSON"
          + " object is reported and becomes a dead letter.",
      ""
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  spillway produce events clicks.ndjson purchases.ndjson.gz",
      "  tail -f clicks.ndjson | spillway produce events"
    })
public final class ProduceCommand extends ClientCommand {
  private static final int MAX_REPORTED_LINES = 5;

  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      description = "The table that receives the events.")
  private String table = "";

  @Parameters(
      index = "1..*",
      paramLabel = "FILE",
      description = "UTF-8 files; those named *.gz are decompressed. Default: standard input.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = {"-q", "--quiet"},
      description = "Print no progress.")
  private boolean quiet;

  private final ByteArena eventText = new ByteArena(0);
  private final JsonCursor eventCursor = new JsonCursor(eventText);
  private long malformedCount;
  private long reportedEventCount;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    for (Path file : files) {
      if (!file.equals(InputFiles.STANDARD_INPUT) && Files.notExists(file)) {
        throw InputFiles.createReadFailure(file, new NoSuchFileException(file.toString()));
      }
    }
    // Fails for an unknown table or a missing right before any input is read.
    var _ = client.getJson("/v1/tables/" + ApiClient.encodeComponent(table));
    long startNanos = System.nanoTime();
    EventSender sender = new EventSender(client, table);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ = timer.scheduleAtFixedRate(() -> printProgress(sender), 1, 1, TimeUnit.SECONDS);
      sendFiles(sender);
    } catch (CommandException e) {
      throw e.withSuffix("; " + describeEvents(sender.getAcknowledgedCount()) + " acknowledged");
    }
    getOutput()
        .printf(
            Locale.ROOT,
            "%s acknowledged by table %s in %.1f s%s%n",
            describeEvents(sender.getAcknowledgedCount()),
            table,
            (System.nanoTime() - startNanos) / 1e9,
            malformedCount == 0 ? "" : "; " + malformedCount + " malformed, see dead_letters");
  }

  /** Events read before an input error are still sent, so that the reported count is exact. */
  private void sendFiles(EventSender sender) throws CommandException, InterruptedException {
    try {
      for (Path file : files.isEmpty() ? List.of(InputFiles.STANDARD_INPUT) : files) {
        sendFile(file, sender);
      }
    } finally {
      sender.finish();
    }
  }

  private void sendFile(Path file, EventSender sender)
      throws CommandException, InterruptedException {
    try (InputStream raw = InputFiles.open(file);
        InputStream input =
            file.toString().endsWith(".gz") ? new StrictGzipInputStream(raw) : raw) {
      EventReader reader = EventReader.detectFormat(input);
      for (ByteBuffer event = reader.readEvent(); event != null; event = reader.readEvent()) {
        if (!isJsonObject(event) && ++malformedCount <= MAX_REPORTED_LINES) {
          printDiagnostic(
              "warning: %s, line %d: not a JSON object in UTF-8; it becomes a dead letter"
                  .formatted(InputFiles.getDisplayName(file), reader.getLineNumber()));
        }
        sender.add(event);
      }
    } catch (IOException e) {
      throw InputFiles.createReadFailure(file, e);
    }
  }

  private boolean isJsonObject(ByteBuffer event) {
    eventText.setSize(0);
    eventText.append(event);
    long value = eventCursor.validate(eventText.getSliceFrom(0));
    return value >= 0 && eventCursor.getFirstByte(value) == '{';
  }

  private void printProgress(EventSender sender) {
    long eventCount = sender.getAcknowledgedCount();
    if (!quiet && eventCount > reportedEventCount) {
      printDiagnostic(
          String.format(
              Locale.ROOT,
              "%s acknowledged, %,d/s",
              describeEvents(eventCount),
              eventCount - reportedEventCount));
    }
    reportedEventCount = eventCount;
  }

  private static String describeEvents(long count) {
    return String.format(Locale.ROOT, count == 1 ? "%,d event" : "%,d events", count);
  }
}
