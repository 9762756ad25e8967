package dev.spillway.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that the decoder and Jackson agree on any bytes: on the verdict, and on every bound value.
 * It is the oracle of the seeded test, and a Jazzer target (see docs/development.md).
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
          new Column(List.of("row", "row", "s"), DataType.STRING),
          new Column(List.of("row", "I"), DataType.STRING),
          new Column(List.of("list"), DataType.collection(TypeKind.ARRAY, DataType.INT)),
          new Column(List.of("map"), DataType.collection(TypeKind.MAP, DataType.STRING)));

  private static final int SAMPLE_INTERVAL = 4;

  private final ByteArena arena = new ByteArena(16);
  private final ShapeSelector shapes = new ShapeSelector(SAMPLE_INTERVAL, Runnable::run);
  private final JsonDecoder decoder = new JsonDecoder(arena, shapes);
  private final List<ValueVector> vectors =
      COLUMNS.stream().map(column -> decoder.bindColumn(column, 1, EpochUnit.AUTO)).toList();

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
    try {
      return generated != null && generated.decode(arena.reserve(text.length), 0, 0) == text.length;
    } catch (DataException e) {
      // A column of a valid record can fail. The parser then decodes it.
      return false;
    }
  }

  /** Returns whether the record is valid. */
  boolean checkRecord(byte[] text) {
    Optional<Map<List<String>, Object>> expected = JacksonReader.readRecord(text);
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
      if (vector.states[0] == ValueVector.FAILED) {
        values.put(COLUMNS.get(index).path(), JacksonReader.FAILURE);
      } else if (!vector.isAbsent(0)) {
        values.put(
            COLUMNS.get(index).path(),
            switch (vector.type.kind()) {
              case BOOLEAN, ROW -> vector.isTrue(0);
              case DOUBLE -> vector.getDouble(0);
              case STRING -> vector.getString(0);
              case ARRAY, MAP -> readElements(vector.values[0], vector.type);
              default -> vector.getDecimal(0);
            });
      }
    }
    return Optional.of(values);
  }

  /** Returns the value of each element, after its name for a MAP. */
  private List<Object> readElements(long collection, DataType type) {
    List<Object> values = new ArrayList<>();
    ValueVector element = new ValueVector(type.getElementType(), arena, 1);
    JsonCursor cursor = new JsonCursor(arena);
    cursor.open(collection);
    while (cursor.advance()) {
      if (type.kind() == TypeKind.MAP) {
        values.add(arena.getString(cursor.getName()));
      }
      try {
        cursor.decode(cursor.getValue(), element, 0);
        values.add(
            element.isAbsent(0)
                ? Optional.empty()
                : type.kind() == TypeKind.MAP ? element.getString(0) : element.getDecimal(0));
      } catch (DataException e) {
        values.add(JacksonReader.FAILURE);
      }
    }
    return values;
  }
}
