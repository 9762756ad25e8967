package dev.spillway.cli.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.vector.ByteArena;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway tail}: follows a view's event stream, across node failures. */
@Command(
    name = "tail",
    header = "Follow a view, printing one JSON object per row.",
    description = {
      "Windows are printed whole and in order. After a node failure the command resumes on the next"
          + " --url with no gap and no repeat.",
      ""
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  spillway tail top_products",
      "  spillway tail product_stats --key product_id=42 --windows 10",
      "  spillway tail dead_letters --from earliest"
    })
public final class TailCommand extends ClientCommand {
  private static final long RECONNECT_DELAY_MILLIS = 100;
  private static final Set<String> RETRIABLE_CODES =
      Set.of("unavailable", "overloaded", "internal_error");

  @Parameters(paramLabel = "VIEW", description = "A view, dead_letters or window_receipts.")
  private String view = "";

  @Option(
      names = "--key",
      paramLabel = "COLUMN=VALUE",
      description = "Print only rows with this value. Repeatable.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "Start at the window that contains this ISO-8601 time, or 'earliest' for the oldest"
              + " retained one. Default: the next window.")
  private @Nullable String from;

  @Option(
      names = {"-n", "--windows"},
      paramLabel = "COUNT",
      description = "Exit after this many windows, empty ones included.")
  private long maxWindowCount = Long.MAX_VALUE;

  @Option(names = "--whole-windows", description = "Print one JSON object per window, not per row.")
  private boolean printWholeWindows;

  private @Nullable String lastEventId;
  private long windowCount;

  /** The time of the first failure of a stream since the last progress. */
  private @Nullable Long failureStartNanos;

  /** Why a stream ended. */
  private record Failure(String reason, boolean isRetriable) {
    static Failure parse(String errorJson) throws IOException {
      JsonNode error = ApiClient.JSON.readTree(errorJson);
      return new Failure(
          error.path("message").asText(), RETRIABLE_CODES.contains(error.path("error").asText()));
    }
  }

  @Override
  boolean isReadOnly() {
    return true;
  }

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    String path = buildPath();
    while (!isFinished()) {
      HttpRequest.Builder request = HttpRequest.newBuilder();
      if (lastEventId != null) {
        request.header("Last-Event-ID", lastEventId);
      }
      Failure failure;
      try (BufferedReader reader =
          new BufferedReader(
              new InputStreamReader(
                  client.send(path, request, Idempotency.IDEMPOTENT), StandardCharsets.UTF_8))) {
        failure = readEvents(reader);
      } catch (IOException e) {
        failure = new Failure("the stream was interrupted: " + e.getMessage(), true);
      }
      if (isFinished()) {
        return;
      }
      recordFailure(failure, client.getRetryTimeout());
      client.switchNode();
      Thread.sleep(RECONNECT_DELAY_MILLIS);
    }
  }

  /** An error after status 200 can recur on each connection, which {@link ApiClient} cannot see. */
  private void recordFailure(Failure failure, Duration timeout) throws CommandException {
    if (failureStartNanos == null) {
      failureStartNanos = System.nanoTime();
      printDiagnostic("reconnecting: " + failure.reason());
    } else if (!failure.isRetriable()) {
      throw new CommandException(CommandException.EXIT_REJECTED, failure.reason());
    } else if (System.nanoTime() - failureStartNanos >= timeout.toNanos()) {
      throw new CommandException(
          CommandException.EXIT_UNAVAILABLE,
          failure.reason() + " (retried for " + timeout.toSeconds() + " s)");
    }
  }

  private String buildPath() throws CommandException {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (String key : keys) {
      int separator = key.indexOf('=');
      if (separator < 1) {
        throw new CommandException(
            CommandException.EXIT_INVALID_INPUT,
            "--key must be COLUMN=VALUE, but is '" + key + "'");
      }
      query.add(
          ApiClient.encodeComponent("key." + key.substring(0, separator))
              + "="
              + ApiClient.encodeComponent(key.substring(separator + 1)));
    }
    if (from != null) {
      query.add("from=" + ApiClient.encodeComponent(from));
    }
    return "/v1/views/" + ApiClient.encodeComponent(view) + "/stream" + query;
  }

  private boolean isFinished() {
    return windowCount >= maxWindowCount || getOutput().checkError();
  }

  /**
   * An event takes effect only at its terminating blank line, so a truncated one is received again.
   * Returns why the stream ended, unless the command is finished.
   */
  private Failure readEvents(BufferedReader reader) throws IOException {
    String id = lastEventId;
    String data = null;
    boolean isWindow = true;
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      if (line.startsWith("id: ")) {
        id = line.substring("id: ".length());
      } else if (line.startsWith("data: ")) {
        data = line.substring("data: ".length());
      } else if (line.startsWith("event: ")) {
        isWindow = false;
      } else if (line.startsWith(":")) {
        // A node sends heartbeats only to a subscriber that has caught up.
        failureStartNanos = null;
      } else if (line.isEmpty()) {
        if (data != null && !isWindow) {
          return Failure.parse(data);
        }
        if (data != null) {
          printWindow(data);
          windowCount++;
        }
        if (data != null || !Objects.equals(id, lastEventId)) {
          failureStartNanos = null;
        }
        lastEventId = id;
        data = null;
        isWindow = true;
        if (isFinished()) {
          break;
        }
      }
    }
    return new Failure("the node ended the stream", true);
  }

  /** Prints rows as their original text, so that decimals keep their scale. */
  private void printWindow(String window) throws IOException {
    if (printWholeWindows) {
      getOutput().println(window);
      return;
    }
    byte[] bytes = window.getBytes(StandardCharsets.UTF_8);
    ByteArena text = new ByteArena(bytes.length);
    text.append(bytes);
    JsonCursor cursor = new JsonCursor(text);
    int start = findRowArray(bytes);
    cursor.open(ByteArena.createSlice(start, bytes.length - start));
    ByteArena rows = new ByteArena(bytes.length);
    while (cursor.advance()) {
      rows.append(text, cursor.getValue());
      rows.appendByte('\n');
    }
    getOutput().append(rows.getString(rows.getSliceFrom(0)));
  }

  /** Returns the offset of the only array among the members of {@code window}. */
  private static int findRowArray(byte[] window) throws IOException {
    try (JsonParser parser = ApiClient.JSON.createParser(window)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_ARRAY) {
          return (int) parser.currentTokenLocation().getByteOffset();
        }
      }
    }
    throw new IOException("a window has no rows member");
  }
}
