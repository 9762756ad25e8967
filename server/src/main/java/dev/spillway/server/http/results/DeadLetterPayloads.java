package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.stream.IntStream;

/** Shortens the payloads of dead letters in their JSON text, which can be too large to parse. */
final class DeadLetterPayloads {
  private static final byte[] TRUNCATED_SUFFIX = ",\"payload_truncated\":true}".getBytes(UTF_8);
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private DeadLetterPayloads() {}

  /** Keeps the first {@code maxLength} code points of each payload. */
  static RowSet truncatePayloads(RowSet rows, int maxLength) {
    if (rows.getJson().length <= maxLength) {
      return rows;
    }
    return RowSet.copyOf(
        IntStream.range(0, rows.getRowCount())
            .mapToObj(row -> truncatePayload(rows, row, maxLength))
            .toList(),
        rows.getMatchedCount(),
        rows.getScannedCount());
  }

  private static ByteBuffer truncatePayload(RowSet rows, int row, int maxLength) {
    ByteBuffer json = rows.getRow(row).slice();
    int start = rows.findValueOffset(row, "payload");
    if (start < 0 || json.get(start) != '"') {
      return json;
    }
    int keptEnd = skipCodePoints(json, start + 1, maxLength);
    int end = skipCodePoints(json, keptEnd, Integer.MAX_VALUE);
    if (keptEnd == end) {
      return json;
    }
    ByteBuffer rest = json.slice(end, json.limit() - "}".length() - end);
    return ByteBuffer.allocate(keptEnd + rest.remaining() + TRUNCATED_SUFFIX.length)
        .put(json.slice(0, keptEnd))
        .put(rest)
        .put(TRUNCATED_SUFFIX)
        .flip();
  }

  /** Returns the index after {@code count} code points of a string, or of its closing quote. */
  private static int skipCodePoints(ByteBuffer json, int start, int count) {
    int index = start;
    for (int skipped = 0; skipped < count && json.get(index) != '"'; skipped++) {
      if (json.get(index) != '\\') {
        do {
          index++;
        } while ((json.get(index) & 0xC0) == 0x80);
      } else if (json.get(index + 1) == 'u') {
        char unit = (char) HexFormat.fromHexDigits(UTF_8.decode(json.slice(index + 2, 4)));
        index += Character.isHighSurrogate(unit) ? 2 * UNICODE_ESCAPE_BYTES : UNICODE_ESCAPE_BYTES;
      } else {
        index += 2;
      }
    }
    return index;
  }
}
