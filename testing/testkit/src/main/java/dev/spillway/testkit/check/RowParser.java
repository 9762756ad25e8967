package dev.spillway.testkit.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.workload.Column;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Parses the JSON rows of one view, and accepts exactly the view's columns. Not thread-safe. */
final class RowParser {
  private static final JsonFactory JSON = new JsonFactory();

  record WindowedRow(long stepStart, Row row) {}

  private final View view;
  private final List<Column> columns = new ArrayList<>();

  /** The names of {@link #columns}, and then those of the window bounds or the arrival time. */
  private final List<String> members = new ArrayList<>();

  private final boolean requiresDeclaredScale;

  // Consecutive rows share their window, so each bound is parsed once.
  private final String[] lastBoundTexts = {"", ""};
  private final long[] lastBounds = new long[2];

  RowParser(View view, boolean requiresDeclaredScale) {
    this.view = view;
    columns.addAll(view.keyColumns());
    columns.addAll(view.valueColumns());
    columns.forEach(column -> members.add(column.name()));
    members.addAll(
        view.isRowStream() ? List.of("arrival_time") : List.of("window_start", "window_end"));
    this.requiresDeclaredScale = requiresDeclaredScale;
  }

  WindowedRow parseRow(byte[] json) throws IOException {
    int keyCount = view.keyColumns().size();
    long[] values = new long[keyCount + 3];
    int seenMask = 0;
    try (JsonParser parser = JSON.createParser(json)) {
      require(parser.nextToken() == JsonToken.START_OBJECT, "expected an object");
      for (String name; (name = parser.nextFieldName()) != null; ) {
        int index = members.indexOf(name);
        require(index >= 0 && (seenMask & (1 << index)) == 0, "unknown or repeated member");
        seenMask |= 1 << index;
        parser.nextToken();
        if (index < columns.size()) {
          values[index] = parseValue(columns.get(index), parser);
        } else {
          parseBound(index - columns.size(), parser.getText());
        }
      }
      require(parser.nextToken() == null, "text after the object");
    }
    require(Integer.bitCount(seenMask) == members.size(), "a column is missing");
    return new WindowedRow(
        computeStepStart(),
        new Row(
            view.packKey(values), values[keyCount], values[keyCount + 1], values[keyCount + 2]));
  }

  private long computeStepStart() throws IOException {
    if (members.size() == columns.size() + 1) {
      return View.getWindowStart(lastBounds[0]);
    }
    require(
        view.windows().hasWindow(lastBounds[0], lastBounds[1]),
        "the bounds are not those of a window");
    return lastBounds[1] - view.windows().stepMillis();
  }

  private void parseBound(int index, String text) {
    if (!text.equals(lastBoundTexts[index])) {
      lastBounds[index] = Instant.parse(text).toEpochMilli();
      lastBoundTexts[index] = text;
    }
  }

  private long parseValue(Column column, JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL && column.canBeNull()) {
      return Row.NULL;
    }
    if (column.isString()) {
      require(parser.currentToken() == JsonToken.VALUE_STRING, "expected a string");
      return column.encodeString(parser.getText());
    }
    if (column.type() == Column.Type.INTEGER || column.type() == Column.Type.APPROXIMATE_COUNT) {
      require(parser.currentToken() == JsonToken.VALUE_NUMBER_INT, "expected an integer");
      return parser.getLongValue();
    }
    BigDecimal value = parser.getDecimalValue();
    if (column.type() == Column.Type.APPROXIMATE_PERCENTILE) {
      return Math.round(value.movePointRight(Column.PERCENTILE_SCALE).doubleValue());
    }
    require(
        value.scale() == column.getScale() || !requiresDeclaredScale,
        "expected a decimal of the declared scale");
    return value.movePointRight(column.getScale()).longValueExact();
  }

  private static void require(boolean condition, String message) throws IOException {
    if (!condition) {
      throw new IOException(message);
    }
  }
}
