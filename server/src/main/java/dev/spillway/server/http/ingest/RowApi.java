package dev.spillway.server.http.ingest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.json.KeyDecoder;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.vector.DataException;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.cluster.CatalogLookup;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Quota;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code GET /v1/tables/{name}/rows}, and how a request names a row of a keyed table. */
public final class RowApi {
  public static final String KEY_PREFIX = "key.";
  private static final int MAX_PENDING_READS = 4096;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

  private final NodeService node;
  private final RowMemory memory;
  private final Executor virtualThreads;
  private final Quota pendingReads = new Quota(MAX_PENDING_READS);

  /** A valid key, as a JSON object and in its stored form. */
  record RowKey(String json, String storedText) {}

  /** {@code maxRowBytes} limits the long rows that are read and not yet sent. */
  public RowApi(NodeService node, long maxRowBytes, Executor virtualThreads) {
    memory = new RowMemory(maxRowBytes);
    this.virtualThreads = virtualThreads;
    this.node = node;
  }

  public CompletableFuture<Response> getRow(Request request) {

    CatalogLookup.checkServing(node.getCluster());
    TableDefinition table = getKeyedTable(node, request);
    RowKey key = parseKey(request, table);
    if (!pendingReads.tryAcquire(1)) {
      throw ApiException.forOverload(MAX_PENDING_READS + " reads of rows are waiting");
    }
    RowMemory.Reservation reservation = memory.createReservation();
    return readRow(table.id(), key, reservation, System.nanoTime() + MEMORY_TIMEOUT.toNanos())
        .whenComplete((_, _) -> pendingReads.release(1))
        .thenApplyAsync(row -> createResponse(table, key, row), request.getEventLoop())
        .thenApply(
            response ->
                reservation.isGranted()
                    ? response.withReservedContent(reservation::release)
                    : response)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                reservation.release();
              }
            });
  }

  /** A row without memory is not decoded. It is read again once its length has been granted. */
  private CompletableFuture<Optional<String>> readRow(
      int tableId, RowKey key, RowMemory.Reservation reservation, long deadlineNanos) {
    return node.readRow(tableId, key.storedText, reservation::tryReserve)
        .thenCompose(
            row ->
                reservation.isDenied()
                    ? CompletableFuture.runAsync(
                            () -> awaitMemory(reservation, deadlineNanos), virtualThreads)
                        .thenCompose(_ -> readRow(tableId, key, reservation, deadlineNanos))
                    : CompletableFuture.completedFuture(row));
  }

  private static void awaitMemory(RowMemory.Reservation reservation, long deadlineNanos) {
    try {
      if (!reservation.awaitGrant(deadlineNanos - System.nanoTime())) {
        throw ApiException.forOverload(
            "the unsent rows of other reads have held the node's memory for %d s"
                .formatted(MEMORY_TIMEOUT.toSeconds()));
      }
    } catch (InterruptedException e) {
      throw ApiException.from(e);
    }
  }

  /** The read has brought this node's catalog up to date, which can have further columns. */
  private Response createResponse(TableDefinition table, RowKey key, Optional<String> row) {
    TableDefinition latest =
        node.getCluster()
            .catalog()
            .findTable(table.id())
            .orElseThrow(
                () ->
                    new ApiException(
                        404, "unknown_table", "table " + table.name() + " was dropped"));
    if (row.isEmpty()) {
      return new ApiException(
              404,
              "unknown_row",
              "table %s has no row with the key %s".formatted(table.name(), key.json))
          .toResponse();
    }

    return Response.ofBytes(
        Response.JSON_TYPE,
        (RowText.formatRow(latest.columns(), row.get()) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  static TableDefinition getKeyedTable(NodeService node, Request request) {
    TableDefinition table = CatalogLookup.getTable(node.getCluster(), request);
    if (!table.isKeyed()) {
      throw new ApiException(
          404,
          "unknown_table",
          "table " + table.name() + " has no PRIMARY KEY, so it stores no rows");
    }
    return table;
  }

  /** Reads one parameter for each column of the primary key. */
  static RowKey parseKey(Request request, TableDefinition table) {
    List<String> names = table.primaryKey().orElseThrow().columnNames();
    List<String> parameters = names.stream().map(name -> KEY_PREFIX + name).toList();
    Map<String, List<String>> query = request.getQuery();
    if (!query.keySet().equals(Set.copyOf(parameters))
        || query.values().stream().anyMatch(values -> values.size() != 1)) {
      throw ApiException.forInvalidRequest(
          "a row of table %s is named by one value for each of the parameters %s"
              .formatted(table.name(), parameters));
    }
    ObjectNode key = Json.createObject();
    names.forEach(name -> key.put(name, request.findParameter(KEY_PREFIX + name).orElse("")));
    try {
      return new RowKey(key.toString(), KeyDecoder.decodeKey(table, key.toString()));
    } catch (DataException e) {
      throw ApiException.forInvalidRequest("invalid key: " + e.getReason());
    }
  }
}
