package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Applies each of the operator's procedures to a view of each kind. Every window must count exactly
 * the acknowledged events between its bounds, or say that it does not.
 */
class OperationMatrixIT {
  private static final int NODE_COUNT = 3;
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Operation {
    RESTART,
    DRAIN,
    RESTORE,
    FORCED_RECOVERY,
    SKIP
  }

  private record Event(long arrivalMillis, long eventMillis) {}

  @TempDir Path directory;

  private final List<Event> events = new ArrayList<>();

  /** By view, the first window that can be read, if it is not the first one. */
  private final Map<String, String> firstReadableTimes = new HashMap<>();

  private String script;
  private Catalog catalog;
  private ManualCluster cluster;

  @BeforeEach
  void planScript() throws IOException {
    script = Files.readString(Path.of("src/test/resources/operations/views.sql"));
    catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
  }

  @Test
  void scriptHasEveryKindOfView() {
    assertThat(catalog.views()).map(view -> view.window().kind()).contains(Window.Kind.values());
    assertThat(catalog.views())
        .<Class<?>>map(view -> view.shape().getClass())
        .contains(ViewShape.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @EnumSource
  void everyWindowIsExactOrSaysThatItIsNot(Operation operation) throws Exception {
    try (ManualCluster started = new ManualCluster(directory, NODE_COUNT)) {
      cluster = started;
      startNodes();
      cluster.awaitReady();
      cluster.executeSql(0, script);
      sendEventsUntilPublished(System.currentTimeMillis() + 2_000);

      switch (operation) {
        case RESTART -> restartNodes();
        case DRAIN -> runCommand("drain", "2");
        case RESTORE -> restoreBackup();
        case FORCED_RECOVERY -> forceRecovery();
        case SKIP -> skipLostChunks();
      }
      long resumeMillis = System.currentTimeMillis();
      sendEventsUntilPublished(resumeMillis + 4_000);

      for (ViewDefinition view : catalog.views()) {
        checkView(view, operation, resumeMillis);
      }
    }
  }

  private void startNodes() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      cluster.startNode(nodeId);
    }
  }

  private void restartNodes() throws IOException {
    cluster.killAll();
    startNodes();
    cluster.awaitReady();
  }

  private void restoreBackup() throws Exception {
    Path backup = directory.resolve("backup");
    runCommand("backup", backup.toString());
    sendEventsUntilPublished(System.currentTimeMillis() + 1_000);
    cluster.killAll();
    List<String> arguments = new ArrayList<>(List.of("restore", backup.toString()));
    arguments.add(
        IntStream.range(0, NODE_COUNT)
            .mapToObj(cluster::getInternalAddress)
            .collect(Collectors.joining(",", "--set=cluster.seeds=", "")));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Path dataDirectory = cluster.getDataDirectory(nodeId);
      Files.move(dataDirectory, directory.resolve("lost-" + nodeId));
      List<String> own = new ArrayList<>(arguments);
      own.addAll(List.of("--id=" + nodeId, "--data-dir=" + dataDirectory));
      CommandProcess.Result result = CommandProcess.run(directory, own.toArray(String[]::new));
      assertThat(result.exitCode()).as(result.output()).isZero();
      Matcher option = Pattern.compile("--cluster-id (\\w+)").matcher(result.output());
      if (nodeId == 0 && option.find()) {
        arguments.add("--cluster-id=" + option.group(1));
      }
    }
    startNodes();
    cluster.awaitReady();
  }

  private void forceRecovery() throws Exception {
    cluster.killAll();
    cluster.startNode(0, "--force-recovery");
    cluster.startNode(1, "--force-recovery");
    cluster.getLeaderId();
    runCommand("drain", "2");
    cluster.awaitReady(0);
  }

  /** All chunks are lost, so the windows that were published before cannot be read any more. */
  private void skipLostChunks() throws Exception {
    cluster.killAll();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Files.move(
          cluster.getDataDirectory(nodeId).resolve("chunks"), directory.resolve("lost-" + nodeId));
    }
    startNodes();
    cluster.awaitStatus(status -> !status.path("damaged_windows").isEmpty());
    for (ViewDefinition view : catalog.views()) {
      firstReadableTimes.put(view.name(), readPublishedTime(view));
    }
    await("the end of all state that is unavailable")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              CommandProcess.run(directory, "skip", "windows", "events", getUrlOption());
              return cluster.getStatus().at("/unavailable_data/message").asText();
            },
            message -> !message.contains("running state") && !message.contains("unpublished"));
  }

  private void runCommand(String command, String argument) throws IOException {
    CommandProcess.Result result = CommandProcess.run(directory, command, argument, getUrlOption());
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private String getUrlOption() {
    return "--url=" + cluster.getHttpUri(0);
  }

  private void sendEventsUntilPublished(long minEndMillis) {
    for (ViewDefinition view : catalog.views()) {
      await(view.name())
          .atMost(TestCluster.TIMEOUT.multipliedBy(2))
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(100))
          .until(
              () -> {
                sendEvent();
                return parseMillis(readPublishedTime(view)) > minEndMillis;
              });
    }
  }

  private String readPublishedTime(ViewDefinition view) throws Exception {
    String path = "/v1/views/%s/windows?from=2999-01-01T00:00:00Z".formatted(view.name());
    return JSON.readTree(cluster.sendWithRetries(cluster.createRequest(0, path)).body())
        .required("published_to")
        .asText();
  }

  private void sendEvent() throws IOException {
    long nowMillis = System.currentTimeMillis();
    String event = "{\"id\": %d, \"event_time\": %d}".formatted(events.size(), nowMillis);
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/events/events")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(event)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    String arrivalTime = JSON.readTree(response.body()).required("arrival_time").asText();
    events.add(new Event(parseMillis(arrivalTime), nowMillis));
  }

  private void checkView(ViewDefinition view, Operation operation, long resumeMillis)
      throws Exception {
    String path = "/v1/views/%s/windows".formatted(view.name());
    String firstTime = firstReadableTimes.get(view.name());
    JsonNode page = cluster.getJson(0, firstTime == null ? path : path + "?from=" + firstTime);
    assertThat(page.path("next_from").isNull()).isTrue();
    boolean isHistoryLost =
        operation == Operation.RESTORE || operation == Operation.FORCED_RECOVERY;
    for (JsonNode window : page.path("windows")) {
      String description = "%s after %s".formatted(window, operation);
      long startMillis = parseMillis(window.path("window_start").asText());
      if (window.path("skipped").asBoolean()) {
        assertThat(operation).as(description).isEqualTo(Operation.SKIP);
        assertThat(window.path("rows")).as(description).isEmpty();
      } else if (window.path("incomplete").asBoolean() && startMillis < resumeMillis) {
        assertThat(isHistoryLost).as(description).isTrue();
        assertThat(sumCounts(window))
            .as(description)
            .isLessThanOrEqualTo(countEvents(view, window));
      } else if (!view.window().isUnbounded() || !window.path("rows").isEmpty()) {
        assertThat(sumCounts(window)).as(description).isEqualTo(countEvents(view, window));
      }
    }
    JsonNode last = page.path("windows").get(page.path("windows").size() - 1);
    if (isHistoryLost && !view.window().isUnbounded()) {
      assertThat(sumCounts(last)).as("%s", last).isEqualTo(countEvents(view, last));
    }
    if (isHistoryLost && view.isByEventTime()) {
      String lostTime = page.at("/lost_history/0/from").asText();
      JsonNode first = cluster.getJson(0, path + "?from=" + lostTime).at("/windows/0");
      assertThat(parseMillis(first.path("window_end").asText()))
          .as("the first window of %s from %s", view.name(), lostTime)
          .isLessThanOrEqualTo(parseMillis(lostTime) + 2 * view.window().stepMillis());
    }
  }

  private long countEvents(ViewDefinition view, JsonNode window) {
    long startMillis = parseMillis(window.path("window_start").asText());
    long endMillis = parseMillis(window.path("window_end").asText());
    return events.stream()
        .mapToLong(view.isByEventTime() ? Event::eventMillis : Event::arrivalMillis)
        .filter(timeMillis -> startMillis <= timeMillis && timeMillis < endMillis)
        .count();
  }

  private static long sumCounts(JsonNode window) {
    return window
        .path("rows")
        .valueStream()
        .mapToLong(row -> row.path("event_count").asLong())
        .sum();
  }

  private static long parseMillis(String time) {
    return Instant.parse(time).toEpochMilli();
  }
}
