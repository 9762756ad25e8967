package dev.spillway.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks that the decoder and Jackson agree on any bytes: on the verdict, and on every bound value.
 * It is the oracle of the seeded test, and a Jazzer target (see docs/engine.md).
 */
public final class JsonFuzzTarget {
  static final List<Column> COLUMNS =
      List.of(
          new Column(List.of("b"), DataType.BOOLEAN),
          new Column(List.of("i"), DataType.INT),
          new Column(List.of("long_member_name_1"), DataType.BIGINT),
          new Column(List.of("d"), DataType.DOUBLE),
          new Column(List.of("price"), DataType.decimal(12, 2)),
          new Column(List.of("wide"), DataType.decimal(38, 10)),
          new Column(List.of("é"), DataType.STRING),
          new Column(List.of("row"), DataType.ROW),
          new Column(List.of("row", "i"), DataType.INT),
          new Column(List.of("row", "row"), DataType.ROW),
          new Column(List.of("row", "row", "s"), DataType.STRING));

  private static final int SAMPLE_INTERVAL = 4;

  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(JsonDecoder.MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** Matches each escape sequence in turn; group 1 is an unpaired surrogate. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}"
              + "|(\\\\u[dD][89a-fA-F]\\p{XDigit}{2})|\\\\.");

  private final ByteArena arena = new ByteArena(16);
  private final ShapeSelector shapes = new ShapeSelector(SAMPLE_INTERVAL, Runnable::run);
  private final JsonDecoder decoder = new JsonDecoder(arena, shapes);
  private final List<ValueVector> vectors =
      COLUMNS.stream().map(column -> decoder.bindColumn(column, 1)).toList();

  /**
   * Each line is a record for one decoder, so that the fuzzer also drives its predictions. The
   * first line's shape is compiled.
   */
  public static void fuzzerTestOneInput(byte[] input) {
    JsonFuzzTarget target = new JsonFuzzTarget();
    int start = 0;
    for (int end = 0; end <= input.length; end++) {
      if (end == input.length || input[end] == '\n') {
        byte[] text = Arrays.copyOfRange(input, start, end);
        if (start == 0) {
          target.compileShape(text);
        }
        target.checkRecord(text);
        start = end + 1;
      }
    }
  }

  /** Repeats {@code text} on a new target, and returns whether generated code then accepts it. */
  boolean compileShape(byte[] text) {
    for (int count = 0; count < SAMPLE_INTERVAL * ShapeSelector.REQUIRED_VOTE_COUNT; count++) {
      parseWithDecoder(text);
    }
    return hasCompiledShape(text);
  }

  /** Returns whether generated code accepts the valid record {@code text}. */
  boolean hasCompiledShape(byte[] text) {
    arena.setSize(0);
    arena.append(text);
    arena.appendByte(0);
    ShapeDecoder generated = shapes.getDecoder();
    return generated != null && generated.decode(arena.reserve(text.length), 0, 0) == text.length;
  }

  /** Returns whether the record is valid. */
  boolean checkRecord(byte[] text) {
    Optional<Map<List<String>, Object>> expected = parseWithJackson(text);
    Optional<Map<List<String>, Object>> actual = parseWithDecoder(text);
    if (!actual.equals(expected)) {
      throw new AssertionError(
          new String(text, UTF_8) + " gave " + actual + ", expected " + expected);
    }
    return actual.isPresent();
  }

  private Optional<Map<List<String>, Object>> parseWithDecoder(byte[] text) {
    arena.setSize(0);
    arena.append(text);
    // Text after the record must not complete it.
    arena.append("\"}}}".getBytes(UTF_8));
    // A column that the decoder does not set must not pass as NULL, or as the previous value.
    vectors.forEach(vector -> vector.setRaw(0, 0));
    try {
      decoder.decode(ByteArena.createSlice(0, text.length), 0);
    } catch (DataException e) {
      return Optional.empty();
    }
    Map<List<String>, Object> values = new HashMap<>();
    for (int index = 0; index < COLUMNS.size(); index++) {
      ValueVector vector = vectors.get(index);
      if (!vector.isAbsent(0)) {
        values.put(
            COLUMNS.get(index).path(),
            switch (vector.type.kind()) {
              case BOOLEAN, ROW -> vector.isTrue(0);
              case DOUBLE -> vector.getDouble(0);
              case STRING -> vector.getString(0);
              default -> vector.getDecimal(0);
            });
      }
    }
    return Optional.of(values);
  }

  /** The JDK decodes the bytes, because Jackson's own UTF-8 reader accepts overlong forms. */
  private static Optional<Map<List<String>, Object>> parseWithJackson(byte[] bytes) {
    Map<List<String>, Object> values = new HashMap<>();
    try {
      String text = replaceUnpairedSurrogates(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)));
      try (JsonParser parser = JACKSON.createParser(text.replaceFirst("^\uFEFF", ""))) {
        require(parser.nextToken() == JsonToken.START_OBJECT);
        readObject(parser, List.of(), values);
        require(parser.nextToken() == null);
      }
      return Optional.of(values);
    } catch (IOException | ArithmeticException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** The grammar allows them, and the decoder reads U+FFFD. Jackson refuses them in names. */
  private static String replaceUnpairedSurrogates(CharSequence text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            match ->
                match.group(1) != null ? "\\\\ufffd" : Matcher.quoteReplacement(match.group()));
  }

  private static void readObject(
      JsonParser parser, List<String> parent, Map<List<String>, Object> values) throws IOException {
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      List<String> path = Stream.concat(parent.stream(), Stream.of(parser.currentName())).toList();
      Optional<Column> column =
          COLUMNS.stream().filter(other -> other.path().equals(path)).findAny();
      values.keySet().removeIf(key -> Collections.indexOfSubList(key, path) == 0);
      if (parser.nextToken() == JsonToken.VALUE_NULL || column.isEmpty()) {
        parser.skipChildren();
        continue;
      }
      values.put(path, readValue(parser, column.get().type()));
      if (parser.currentToken() == JsonToken.START_OBJECT) {
        readObject(parser, path, values);
      }
    }
  }

  private static Object readValue(JsonParser parser, DataType type) throws IOException {
    JsonToken token = parser.currentToken();
    return switch (type.kind()) {
      case ROW -> {
        require(token == JsonToken.START_OBJECT);
        yield true;
      }
      case BOOLEAN -> parser.getBooleanValue();
      case STRING -> {
        require(token == JsonToken.VALUE_STRING);
        yield parser.getText();
      }
      case DOUBLE -> {
        require(token.isNumeric());
        double value = Double.parseDouble(parser.getText());
        require(Double.isFinite(value));
        yield value;
      }
      default -> {
        require(token.isNumeric() && parser.getTextLength() <= 1000);
        yield convertExactNumber(new BigDecimal(parser.getText()), type);
      }
    };
  }

  private static BigDecimal convertExactNumber(BigDecimal number, DataType type)
      throws IOException {
    if (type.kind() != TypeKind.DECIMAL) {
      require(number.abs().compareTo(new BigDecimal("1e19")) < 0);
      return BigDecimal.valueOf(
          type.kind() == TypeKind.INT ? number.intValueExact() : number.longValueExact());
    }
    require(number.abs().compareTo(new BigDecimal("1e38")) < 0);
    boolean isTiny = number.abs().compareTo(new BigDecimal("1e-50")) < 0;
    BigDecimal rounded =
        (isTiny ? BigDecimal.ZERO : number).setScale(type.scale(), RoundingMode.HALF_UP);
    require(rounded.precision() <= type.precision());
    return rounded;
  }

  private static void require(boolean condition) throws IOException {
    if (!condition) {
      throw new IOException("the record does not match the schema");
    }
  }
}
