package dev.spillway.testkit.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Parses the JSON rows of one view, and accepts exactly the view's columns. Not thread-safe. */
final class RowParser {
  private static final JsonFactory JSON = new JsonFactory();

  record WindowedRow(long windowStart, Row row) {}

  private final List<String> members = new ArrayList<>(List.of("window_start", "window_end"));
  private final boolean requiresDeclaredScale;

  // Consecutive rows share their window, so each bound is parsed once.
  private final String[] lastBoundTexts = {"", ""};
  private final long[] lastBounds = new long[2];

  RowParser(View view, boolean requiresDeclaredScale) {
    members.addAll(view.getColumns());
    this.requiresDeclaredScale = requiresDeclaredScale;
  }

  WindowedRow parseRow(byte[] json) throws IOException {
    long[] values = new long[6];
    int seenMask = 0;
    try (JsonParser parser = JSON.createParser(json)) {
      require(parser.nextToken() == JsonToken.START_OBJECT, "expected an object");
      for (String name; (name = parser.nextFieldName()) != null; ) {
        int index = members.indexOf(name);
        require(index >= 0 && (seenMask & (1 << index)) == 0, "unknown or repeated member");
        seenMask |= 1 << index;
        parser.nextToken();
        values[index] = index < 2 ? parseBound(index, parser.getText()) : parseValue(name, parser);
      }
      require(parser.nextToken() == null, "text after the object");
    }
    require(Integer.bitCount(seenMask) == members.size(), "a column is missing");
    require(
        values[0] == View.getWindowStart(values[0]) && values[1] - values[0] == View.WINDOW_MILLIS,
        "the bounds are not those of a window");
    return new WindowedRow(values[0], new Row(values[2], values[3], values[4], values[5]));
  }

  private long parseBound(int index, String text) {
    if (!text.equals(lastBoundTexts[index])) {
      lastBounds[index] = Instant.parse(text).toEpochMilli();
      lastBoundTexts[index] = text;
    }
    return lastBounds[index];
  }

  private long parseValue(String column, JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return Row.NULL;
    }
    if (!View.isDecimal(column)) {
      require(parser.currentToken() == JsonToken.VALUE_NUMBER_INT, "expected an integer");
      return parser.getLongValue();
    }
    BigDecimal value = parser.getDecimalValue();
    require(value.scale() == 2 || !requiresDeclaredScale, "expected a decimal of scale 2");
    return value.movePointRight(2).longValueExact();
  }

  private static void require(boolean condition, String message) throws IOException {
    if (!condition) {
      throw new IOException(message);
    }
  }
}
