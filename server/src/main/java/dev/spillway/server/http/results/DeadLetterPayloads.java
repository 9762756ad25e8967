package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.server.http.protocol.Json;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Shortens the payloads of dead letters, which have up to 1 MiB each. */
final class DeadLetterPayloads {
  private DeadLetterPayloads() {}

  /** Keeps the first {@code maxLength} code points of each payload. */
  static RowSet truncatePayloads(RowSet rows, int maxLength) {
    return RowSet.copyOf(
        IntStream.range(0, rows.getRowCount())
            .mapToObj(row -> truncatePayload(rows.getRow(row), maxLength))
            .toList(),
        rows.getMatchedCount(),
        rows.getScannedCount());
  }

  private static ByteBuffer truncatePayload(ByteBuffer json, int maxLength) {
    ObjectNode row = (ObjectNode) Json.decode(UTF_8.decode(json.duplicate()).toString());
    String payload = row.path("payload").asText("");
    if (payload.codePointCount(0, payload.length()) <= maxLength) {
      return json;
    }
    row.put("payload", payload.substring(0, payload.offsetByCodePoints(0, maxLength)));
    return ByteBuffer.wrap(Json.encode(row.put("payload_truncated", true)));
  }
}
