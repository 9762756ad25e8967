package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.spillway.codec.Release;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spillway status}: prints the cluster's state and catalog. */
@Command(name = "status", header = "Show the plan, nodes, workers, tables and views.")
public final class StatusCommand extends ClientCommand {
  @Option(names = "--json", description = "Print the response of GET /v1/status.")
  private boolean printJson;

  @Override
  boolean isReadOnly() {
    return true;
  }

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    JsonNode status = client.getJson("/v1/status");
    if (printJson) {
      getOutput().println(status.toPrettyString());
      return;
    }
    if (!status.path("serving").asBoolean()) {
      status = waitForServingNode(client, status);
    }
    printStatus(client, status);
  }

  /**
   * The status of a node without contact to the cluster is stale, and can list dead nodes as live.
   */
  private JsonNode waitForServingNode(ApiClient client, JsonNode stale)
      throws CommandException, InterruptedException {
    printDiagnostic(
        "node %s is not serving: %s; waiting for the cluster"
            .formatted(
                stale.path("node"),
                stale.path("unready_reason").asText("it has no contact to a leader")));
    try {
      var _ = client.getJson("/v1/catalog");
    } catch (CommandException e) {
      getOutput()
          .printf("last known to node %s, before it lost the cluster:%n", stale.path("node"));
      printNodes(stale);
      throw e;
    }
    return client.getJson("/v1/status");
  }

  private void printNodes(JsonNode status) {
    printTable(
        List.of(
            "NODE", "STATE", "VOTER", "WORKERS", "BACKLOG_MS", "HTTP", "KAFKA", "ZONE", "VERSION"),
        status.path("nodes"),
        selectFields(
            "id",
            "state",
            "voter",
            "worker_count",
            "backlog_ms",
            "http_address",
            "kafka_address",
            "zone",
            "version"));
  }

  private void printStatus(ApiClient client, JsonNode status)
      throws CommandException, InterruptedException {
    JsonNode leader = status.path("sequencer_leader");
    getOutput()
        .printf(
            "plan %s (epoch %s), %s workers, sequencer leader %s, feature level %s%n",
            status.path("plan").asText(),
            status.path("plan_epoch"),
            status.path("worker_count"),
            leader.isNull() ? "unknown" : "node " + leader,
            status.path("feature_level"));
    if (status.path("feature_level").asInt() < Release.CURRENT.maxLevel()) {
      getOutput()
          .printf(
              "upgrade: the fixes of feature level %d apply only after 'spillway upgrade'%n",
              Release.CURRENT.maxLevel());
    }
    printNodes(status);
    status
        .at("/placement/warnings")
        .forEach(warning -> getOutput().println("placement: " + warning.asText()));
    if (status.hasNonNull("unavailable_data")) {
      getOutput().println("unavailable: " + status.at("/unavailable_data/message").asText());
    }
    status
        .path("damaged_windows")
        .forEach(
            window -> getOutput().println("damaged: " + SkipWindowsCommand.formatWindow(window)));
    status
        .path("lost_commits")
        .forEach(loss -> getOutput().println("lost: " + loss.path("message").asText()));
    JsonNode catalog = client.getJson("/v1/catalog");
    printTable(
        List.of("TABLE", "DELIVERY", "PRIMARY_KEY", "STORED_BYTES"),
        catalog.path("tables"),
        table -> formatTable(table, status));
    for (JsonNode table : status.path("tables")) {
      if (table.path("skipped_change_count").asLong() > 0) {
        getOutput()
            .printf(
                "skipped: %s lost changes of table %s; load its rows again%n",
                table.path("skipped_change_count"), table.path("name").asText());
      }
      if (table.hasNonNull("watermark_mode")) {
        getOutput()
            .printf(
                "watermark: table %s, %s (%s)%n",
                table.path("name").asText(),
                table.path("watermark").asText("none"),
                table.path("watermark_mode").asText());
      }
      if (table.hasNonNull("watermark_reason")) {
        getOutput()
            .printf(
                "  held: %s%s%n",
                table.path("watermark_reason").asText(),
                table.hasNonNull("watermark_writer")
                    ? "; it waits for " + table.path("watermark_writer").asText()
                    : "");
      }
      if (table.hasNonNull("watermark_forced_time")) {
        getOutput()
            .printf(
                "  forced: at %s open steps were closed to end a refusal, so refused events can be late%n",
                table.path("watermark_forced_time").asText());
      }
      if (table.hasNonNull("refusal_reason")) {
        getOutput().println("refused: " + table.path("refusal_reason").asText());
      }
    }
    for (JsonNode table : status.path("producers")) {
      for (JsonNode producer : table.path("non_idempotent_clients")) {
        getOutput()
            .printf(
                "rejected: %s batches of client %s for table %s; set enable.idempotence=true%n",
                producer.path("rejected_batch_count"),
                producer.path("client_id"),
                table.path("table"));
      }
    }
    printTable(
        List.of("VIEW", "TABLE", "WINDOW", "SIZE_MS", "STEP_MS", "ROWS", "STATE_BYTES", "STAGES"),
        catalog.path("views"),
        view -> formatView(view, status));
    for (JsonNode view : status.path("views")) {
      if (view.path("late_event_count").asLong() > 0) {
        getOutput()
            .printf(
                "late: %s events of view %s; see dead_letters%n",
                view.path("late_event_count"), view.path("name").asText());
      }
    }
    for (JsonNode view : status.path("waiting_views")) {
      getOutput().printf("on node %s: %s%n", view.path("node"), view.path("message").asText());
    }
    printTable(List.of("NAMED QUERY"), catalog.path("queries"), selectFields("name"));
    printTable(
        List.of("FUNCTION", "METHOD"), catalog.path("functions"), selectFields("name", "method"));
  }

  private static List<String> formatTable(JsonNode table, JsonNode status) {
    List<String> keyColumns =
        table.path("primary_key").valueStream().map(JsonNode::asText).toList();
    JsonNode storedBytes = findByName(status.path("tables"), table).path("stored_bytes");
    return List.of(
        table.path("name").asText(),
        table.path("delivery").asText(),
        keyColumns.isEmpty() ? "-" : String.join(",", keyColumns),
        storedBytes.isNumber() ? storedBytes.asText() : "-");
  }

  /** A definition that was created between the two requests has no status. */
  private static JsonNode findByName(JsonNode statuses, JsonNode definition) {
    return statuses
        .valueStream()
        .filter(other -> other.path("name").equals(definition.path("name")))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  private static List<String> formatView(JsonNode view, JsonNode status) {
    List<String> cells =
        new ArrayList<>(
            selectFields("name", "table", "window_kind", "window_size_ms", "window_ms")
                .apply(view));
    JsonNode load = findByName(status.path("views"), view);
    cells.addAll(selectFields("row_count", "state_bytes").apply(load));
    cells.add(
        String.join(" > ", load.path("stages").valueStream().map(JsonNode::asText).toList())
            + (load.path("loading_state").asBoolean() ? " (loading state)" : ""));
    return cells;
  }
}
