package dev.spillway.server.http.cluster;

import dev.spillway.server.api.BackupService;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;

/** The requests of {@code spillway backup}. */
public final class BackupApi {
  public static final int MAX_BODY_BYTES = 32 * BackupService.MAX_BATCH_CHUNK_COUNT;

  private static final int COPY_BYTES = 64 << 10;

  private final NodeService node;

  public BackupApi(NodeService node) {
    this.node = node;
  }

  /** Responds with the backup's id in 8 bytes, followed by the snapshot. */
  public CompletableFuture<Response> startBackup(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    return node.getBackups()
        .startBackup()
        .thenApply(
            snapshot ->
                createBinaryResponse(
                    List.of(
                        ByteBuffer.allocate(Long.BYTES).putLong(0, snapshot.backupId()),
                        snapshot.state())));
  }

  /** The body has one chunk id on each line. Responds with the chunks' contents, in that order. */
  public CompletableFuture<Response> readChunks(Request request) {
    CatalogLookup.checkServing(node.getCluster());
    List<Long> chunkIds =
        request
            .getBodyText()
            .lines()
            .filter(line -> !line.isBlank())
            .map(line -> parseId("chunk id", line.strip()))
            .toList();
    return node.getBackups()
        .readChunks(parseId("backup id", request.getPathParameter()), chunkIds)
        .thenApply(BackupApi::createBinaryResponse)
        .exceptionally(
            failure -> {
              throw switch (ApiException.unwrap(failure)) {
                case NoSuchElementException e ->
                    new ApiException(410, "expired", String.valueOf(e.getMessage()));
                case IllegalArgumentException e ->
                    ApiException.forInvalidRequest(String.valueOf(e.getMessage()));
                default -> ApiException.from(failure);
              };
            });
  }

  public CompletableFuture<Response> endBackup(Request request) {
    return node.getBackups()
        .endBackup(parseId("backup id", request.getPathParameter()))
        .thenApply(_ -> Response.ofJson(200, Json.createObject()));
  }

  private static long parseId(String description, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw ApiException.forInvalidRequest(description + " '" + text + "' is not an integer");
    }
  }

  private static Response createBinaryResponse(List<ByteBuffer> parts) {
    return Response.ofStream(
        "application/octet-stream",
        output -> {
          for (ByteBuffer part : parts) {
            for (ByteBuffer rest = part.duplicate(); rest.hasRemaining(); ) {
              byte[] bytes = new byte[Math.min(COPY_BYTES, rest.remaining())];
              rest.get(bytes);
              output.write(bytes);
            }
          }
        });
  }
}
