package dev.spillway.server.http.results;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.engine.plan.DataType;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member of a result row, in a form that makes 1.5 equal to 1.50. NULL sorts lowest.
 *
 * @param number without trailing zeros, if the value is a number
 * @param text if the value is a string, a date or a timestamp
 * @param flag if the value is a boolean
 */
record ColumnValue(@Nullable BigDecimal number, @Nullable String text, @Nullable Boolean flag) {
  static final ColumnValue NULL = new ColumnValue(null, null, null);
  static final Comparator<ColumnValue> ORDER =
      Comparator.comparing(
              ColumnValue::text, Comparator.<String>nullsFirst(ColumnValue::compareCodePoints))
          .thenComparing(
              ColumnValue::number, Comparator.nullsFirst(Comparator.<BigDecimal>naturalOrder()))
          .thenComparing(
              ColumnValue::flag, Comparator.nullsFirst(Comparator.<Boolean>naturalOrder()));

  static ColumnValue readFrom(JsonParser parser) throws IOException {
    if (parser.currentToken().isNumeric()) {
      return ofNumber(parser.getDecimalValue());
    }
    if (parser.currentToken().isBoolean()) {
      return new ColumnValue(null, null, parser.getBooleanValue());
    }
    return parser.hasToken(JsonToken.VALUE_NULL) ? NULL : ofText(parser.getText());
  }

  /**
   * Returns every value that a filter's text can be read as, because the column may have another
   * type in other windows. The text must be valid for the current {@code type}.
   */
  static List<ColumnValue> parse(String column, DataType type, String text) {
    if (text.equals("null")) {
      return List.of(NULL, ofText(text));
    }
    Optional<ColumnValue> typed =
        switch (type.kind()) {
          case STRING, ROW, ARRAY, MAP, ELEMENT_ROW -> Optional.of(ofText(text));
          case BOOLEAN -> parseBoolean(text);
          // An unescaped + before the offset arrives as a space.
          case TIMESTAMP ->
              parseMillis(text.replace(' ', '+')).map(millis -> ofText(Json.formatTime(millis)));
          case DATE -> parseDate(text);
          case INT, BIGINT, DOUBLE, DECIMAL -> parseNumber(text);
        };
    if (typed.isEmpty()) {
      throw ApiException.forInvalidRequest(
          "key." + column + " must be a " + type + ", but is '" + text + "'");
    }
    return Stream.of(typed, Optional.of(ofText(text)), parseBoolean(text), parseNumber(text))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the one value that {@code json} denotes, whatever the column's current type. */
  static ColumnValue parseJson(String parameter, String json) {
    ApiException error =
        ApiException.forInvalidRequest(
            parameter
                + " must be a JSON string in double quotes, a number, true, false or null, but is '"
                + json
                + "'");
    try (JsonParser parser = Json.FACTORY.createParser(json)) {
      JsonToken token = parser.nextToken();
      ColumnValue value = token != null && token.isScalarValue() ? readFrom(parser) : null;
      if (value == null || parser.nextToken() != null) {
        throw error;
      }
      return value;
    } catch (IOException | NumberFormatException | ArithmeticException _) {
      throw error;
    }
  }

  /** Returns a timestamp as a number. Its text does not sort, because it omits a zero fraction. */
  ColumnValue convertToTime() {
    return text == null
        ? this
        : parseMillis(text).map(millis -> ofNumber(BigDecimal.valueOf(millis))).orElse(this);
  }

  private static Optional<ColumnValue> parseBoolean(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
        ? Optional.of(new ColumnValue(null, null, Boolean.parseBoolean(text)))
        : Optional.empty();
  }

  private static Optional<ColumnValue> parseDate(String text) {
    try {
      return Optional.of(ofText(LocalDate.parse(text).toString()));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  private static Optional<ColumnValue> parseNumber(String text) {
    try {
      return Optional.of(ofNumber(new BigDecimal(text)));
    } catch (NumberFormatException | ArithmeticException _) {
      return Optional.empty();
    }
  }

  private static Optional<Long> parseMillis(String text) {
    try {
      return Optional.of(OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** SQL compares UTF-8 bytes, whose order differs from that of UTF-16 past U+D7FF. */
  private static int compareCodePoints(String first, String second) {
    for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return Integer.compare(first.length(), second.length());
  }

  private static ColumnValue ofNumber(BigDecimal number) {
    return new ColumnValue(number.stripTrailingZeros(), null, null);
  }

  static ColumnValue ofText(String text) {
    return new ColumnValue(null, text, null);
  }
}
