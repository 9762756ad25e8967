package dev.spillway.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.client.ApiClient.Idempotency;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway skip record}: makes the record that stalls a view a dead letter. */
@Command(
    name = "record",
    header = "Make the record that a view waits for a dead letter.",
    description = {
      "It becomes a dead letter of that view, and of the others that make the same call. Without"
          + " --partition and --offset, it is the first record that spillway status shows for the view.",
      ""
    },
    footerHeading = "%nExample:%n",
    footer = "  spillway skip record suspicious_products --partition 3 --offset 1207")
@SuppressWarnings("NullAway.Init") // picocli injects the fields
final class SkipRecordCommand extends ClientCommand {
  @Parameters(paramLabel = "VIEW", description = "The view that waits.")
  private String view;

  @ArgGroup(exclusive = false)
  private @Nullable Position position;

  private static final class Position {
    @Option(
        names = "--partition",
        required = true,
        paramLabel = "N",
        description = "The record's partition.")
    int partition;

    @Option(
        names = "--offset",
        required = true,
        paramLabel = "N",
        description = "The record's offset.")
    long offset;
  }

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    Position record = position == null ? findPosition(client) : position;
    client.sendConditionally(
        "POST",
        "/v1/views/" + ApiClient.encodeComponent(view) + "/skip-record",
        "{\"partition\":%d,\"offset\":%d}".formatted(record.partition, record.offset),
        Idempotency.IDEMPOTENT);
    getOutput()
        .printf(
            "skipped the record at partition %d, offset %d; it will appear in dead_letters%n",
            record.partition, record.offset);
  }

  private Position findPosition(ApiClient client) throws CommandException, InterruptedException {
    for (JsonNode entry : client.getJson("/v1/status").path("waiting_views")) {
      if (entry.path("view").asText().equals(view) && entry.hasNonNull("offset")) {
        Position found = new Position();
        found.partition = entry.path("partition").asInt();
        found.offset = entry.path("offset").asLong();
        return found;
      }
    }
    throw new CommandException(
        CommandException.EXIT_REJECTED,
        "no view named '" + view + "' waits for a record; see spillway status");
  }
}
