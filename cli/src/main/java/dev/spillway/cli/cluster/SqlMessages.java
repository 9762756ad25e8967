package dev.spillway.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.sql.SqlFile;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The requests and responses of {@code /v1/sql}, for {@code sql} and {@code cluster start}. */
public final class SqlMessages {
  private SqlMessages() {}

  /** Returns the body of {@code POST /v1/sql/files}. */
  public static String formatRequest(List<SqlFile> files, boolean isChangedOnly) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("changed_only", isChangedOnly);
    ArrayNode array = body.putArray("files");
    files.forEach(file -> array.addObject().put("name", file.name()).put("sql", file.text()));
    return body.toString();
  }

  /** Returns one line for each change. */
  public static List<String> describeChanges(JsonNode response) {
    return response
        .path("changes")
        .valueStream()
        .map(
            change ->
                "%s %s %s%s"
                    .formatted(
                        change.path("action").asText(),
                        change.path("type").asText(),
                        change.path("name").asText(),
                        describeEffect(change, response)))
        .toList();
  }

  /** Returns what the user may not expect: views that start later, and files that differ. */
  public static List<String> listDiagnostics(JsonNode response) {
    Stream<String> starts =
        response
            .path("changes")
            .valueStream()
            .filter(change -> change.has("start_time"))
            .map(
                change ->
                    "view %s starts at %s, and omits the events before that time"
                        .formatted(
                            change.path("name").asText(), change.path("start_time").asText()));
    return Stream.concat(starts, findWarning(response).stream()).toList();
  }

  private static Optional<String> findWarning(JsonNode response) {
    List<String> differences =
        response.path("differences").valueStream().map(JsonNode::asText).toList();
    return differences.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "warning: the SQL files differ from the catalog in: "
                + String.join("; ", differences)
                + ". spillway sql --replace applies unchanged files too, but IF NOT EXISTS keeps an"
                + " existing definition");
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
    String restart =
        change.has("state_start_time")
            ? "; its running state begins again at " + change.path("state_start_time").asText()
            : "";
    return isReplacedView
        ? ", effective by " + response.path("effective_time").asText() + restart
        : "";
  }
}
