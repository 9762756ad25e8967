package dev.spillway.server.http.results;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.engine.plan.DataType;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A member of a result row, in a form that makes 1.5 equal to 1.50. NULL sorts lowest.
 *
 * @param number without trailing zeros, if the value is a number
 * @param text if the value is a string, a timestamp or a boolean
 */
record ColumnValue(@Nullable BigDecimal number, @Nullable String text) {
  static final ColumnValue NULL = new ColumnValue(null, null);
  static final Comparator<ColumnValue> ORDER =
      Comparator.comparing(
              ColumnValue::text, Comparator.nullsFirst(Comparator.<String>naturalOrder()))
          .thenComparing(
              ColumnValue::number, Comparator.nullsFirst(Comparator.<BigDecimal>naturalOrder()));

  static ColumnValue readFrom(JsonParser parser) throws IOException {
    if (parser.currentToken().isNumeric()) {
      return ofNumber(parser.getDecimalValue());
    }
    return parser.hasToken(JsonToken.VALUE_NULL) ? NULL : new ColumnValue(null, parser.getText());
  }

  /** Returns the values that a filter's text denotes: {@code null} in a STRING column is both. */
  static List<ColumnValue> parse(String column, DataType type, String text) {
    boolean isNull = text.equals("null");
    try {
      return switch (type.kind()) {
        case STRING, ROW, ARRAY, MAP, ELEMENT_ROW ->
            isNull ? List.of(NULL, ofText(text)) : List.of(ofText(text));
        case BOOLEAN -> List.of(isNull ? NULL : parseBoolean(text));
        case TIMESTAMP -> List.of(isNull ? NULL : parseTimestamp(text));
        case INT, BIGINT, DOUBLE, DECIMAL ->
            List.of(isNull ? NULL : ofNumber(new BigDecimal(text)));
      };
    } catch (IllegalArgumentException | ArithmeticException | DateTimeParseException e) {
      throw ApiException.forInvalidRequest(
          "key." + column + " must be a " + type + ", but is '" + text + "'");
    }
  }

  private static ColumnValue parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException(text);
    }
    return ofText(text.toLowerCase(Locale.ROOT));
  }

  private static ColumnValue parseTimestamp(String text) {
    return ofText(Json.formatTime(OffsetDateTime.parse(text).toInstant().toEpochMilli()));
  }

  private static ColumnValue ofNumber(BigDecimal number) {
    return new ColumnValue(number.stripTrailingZeros(), null);
  }

  private static ColumnValue ofText(String text) {
    return new ColumnValue(null, text);
  }
}
