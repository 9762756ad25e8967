package dev.spillway.engine.json;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The schema of one Kafka Connect record. It rewrites the values whose meaning only the schema
 * gives as plain JSON: a base64 decimal for a numeric column, and a time for a TIMESTAMP or DATE
 * column.
 */
final class ConnectSchema {
  private static final String CONNECT_PREFIX = "org.apache.kafka.connect.data.";
  private static final String DEBEZIUM_TIME_PREFIX = "io.debezium.time.";
  private static final Map<String, ChronoUnit> EPOCH_UNITS =
      Map.of(
          CONNECT_PREFIX + "Date", ChronoUnit.DAYS,
          CONNECT_PREFIX + "Timestamp", ChronoUnit.MILLIS,
          DEBEZIUM_TIME_PREFIX + "Date", ChronoUnit.DAYS,
          DEBEZIUM_TIME_PREFIX + "Timestamp", ChronoUnit.MILLIS,
          DEBEZIUM_TIME_PREFIX + "MicroTimestamp", ChronoUnit.MICROS,
          DEBEZIUM_TIME_PREFIX + "NanoTimestamp", ChronoUnit.NANOS);

  private final ByteArena arena;
  private final JsonCursor cursor;
  private final long recordSchema;
  private final ByteArena output = new ByteArena(0);

  /** The arena offset up to which {@link #output} has the payload. */
  private int copiedEnd;

  ConnectSchema(ByteArena arena, long recordSchema) {
    this.arena = arena;
    this.recordSchema = recordSchema;
    cursor = new JsonCursor(arena);
  }

  /** Returns the payload of a valid object that has only a schema and a payload, or else -1. */
  static long findPayload(JsonCursor cursor, long object) {
    long payload = -1;
    boolean hasSchema = false;
    cursor.open(object);
    while (cursor.advance()) {
      switch (cursor.arena.getString(cursor.getName())) {
        case Envelope.SCHEMA_NAME -> hasSchema = true;
        case "payload" -> payload = cursor.getValue();
        default -> {
          return -1;
        }
      }
    }
    return hasSchema ? payload : -1;
  }

  /** Returns the payload of {@code envelope}, with the values that {@code type} reads converted. */
  static long convertEnvelope(JsonCursor cursor, long envelope, DataType type) {
    long payload = cursor.findMember(envelope, "payload");
    ConnectSchema schema =
        new ConnectSchema(cursor.arena, cursor.findMember(envelope, Envelope.SCHEMA_NAME));
    long converted = schema.convertDeclaredPayload(payload, type);
    return converted < 0 ? payload : cursor.findMember(converted, "payload");
  }

  /** Returns the slice of {@code payload} with the values that {@code rowType} reads converted. */
  long convertPayload(long payload, DataType rowType) {
    // A Debezium envelope has the row in its member after, unless the table declares that.
    List<DataType.Field> fields = new ArrayList<>(rowType.fields());
    if (findFieldType(rowType, "after") == null) {
      fields.add(new DataType.Field("after", rowType));
    }
    LongConsumer converter = createConverter(recordSchema, DataType.elementRow(fields));
    return converter == null ? payload : appendConverted("", payload, converter, "");
  }

  /** Returns an object whose only member is the converted payload, or -1 if it needs no change. */
  long convertDeclaredPayload(long payload, DataType payloadType) {
    LongConsumer converter = createConverter(recordSchema, payloadType);
    return converter == null ? -1 : appendConverted("{\"payload\":", payload, converter, "}");
  }

  private long appendConverted(String prefix, long payload, LongConsumer converter, String suffix) {
    JsonOutput.appendSyntax(output, prefix);
    copiedEnd = ByteArena.getOffset(payload);
    converter.accept(payload);
    replaceValue(
        ByteArena.createSlice(ByteArena.getOffset(payload) + ByteArena.getLength(payload), 0),
        suffix);
    return arena.append(output, output.getSliceFrom(0));
  }

  private void replaceValue(long value, String text) {
    output.append(arena.getArray(), copiedEnd, ByteArena.getOffset(value) - copiedEnd);
    output.append(text.getBytes(StandardCharsets.UTF_8));
    copiedEnd = ByteArena.getOffset(value) + ByteArena.getLength(value);
  }

  /** Returns null if values of {@code schema} need no conversion to be read as {@code target}. */
  private @Nullable LongConsumer createConverter(long schema, DataType target) {
    return switch (target.kind()) {
      case ELEMENT_ROW -> createStructConverter(findMember(schema, "fields"), target);
      case ARRAY, MAP -> {
        LongConsumer converter =
            createConverter(
                findMember(schema, target.kind() == TypeKind.ARRAY ? "items" : "values"),
                target.getElementType());
        yield converter == null
            ? null
            : value -> visitChildren(value, child -> converter.accept(child.getValue()));
      }
      case TIMESTAMP, DATE -> createTimeConverter(cursor.getText(findMember(schema, "name")));
      case INT, BIGINT, DECIMAL, DOUBLE -> createNumberConverter(schema);
      default -> null;
    };
  }

  private @Nullable LongConsumer createStructConverter(long fieldSchemas, DataType target) {
    Map<String, LongConsumer> converters = new HashMap<>();
    visitChildren(
        fieldSchemas,
        field -> {
          String name = cursor.getText(findMember(field.getValue(), "field"));
          DataType type = findFieldType(target, name);
          LongConsumer converter = type == null ? null : createConverter(field.getValue(), type);
          if (converter != null) {
            converters.put(name, converter);
          }
        });
    if (converters.isEmpty()) {
      return null;
    }
    return value -> {
      if (cursor.getFirstByte(value) == '{') {
        visitChildren(
            value,
            member ->
                converters
                    .getOrDefault(arena.getString(member.getName()), _ -> {})
                    .accept(member.getValue()));
      }
    };
  }

  private @Nullable LongConsumer createTimeConverter(String typeName) {
    ChronoUnit unit = EPOCH_UNITS.get(typeName);
    if (unit == null
        && !typeName.startsWith(DEBEZIUM_TIME_PREFIX)
        && !typeName.equals(CONNECT_PREFIX + "Time")) {
      return null;
    }
    return value -> {
      if (!JsonScanner.isNumberStart(cursor.getFirstByte(value))) {
        return;
      }
      String number = arena.getString(value);
      if (unit == null) {
        rejectValue(value, "the time or duration " + number + " without a date");
        return;
      }
      try {
        replaceValue(value, "\"" + Instant.EPOCH.plus(Long.parseLong(number), unit) + "\"");
      } catch (NumberFormatException | ArithmeticException | DateTimeException e) {
        rejectValue(value, "the epoch number " + number);
      }
    };
  }

  private @Nullable LongConsumer createNumberConverter(long schema) {
    String typeName = cursor.getText(findMember(schema, "name"));
    if (typeName.equals("io.debezium.data.VariableScaleDecimal")) {
      return value -> convertDecimal(value, findMember(value, "value"), findMember(value, "scale"));
    }
    if (!cursor.getText(findMember(schema, "type")).equals("bytes")) {
      return null;
    }
    long scale =
        typeName.equals(CONNECT_PREFIX + "Decimal")
            ? findMember(findMember(schema, "parameters"), "scale")
            : -1;
    return value -> convertDecimal(value, value, scale);
  }

  /** Replaces {@code value} if {@code unscaled} is a string: two's complement bytes in base64. */
  private void convertDecimal(long value, long unscaled, long scale) {
    String text = cursor.getText(unscaled);
    if (text.isEmpty() || text.length() > Decimals.MAX_TEXT_LENGTH) {
      return;
    }
    try {
      int digitCount = Integer.parseInt(scale < 0 ? "" : arena.getString(scale).replace("\"", ""));
      replaceValue(
          value,
          new BigDecimal(new BigInteger(Base64.getDecoder().decode(text)), digitCount).toString());
    } catch (IllegalArgumentException e) {
      rejectValue(value, "a bytes value other than a base64 decimal with a scale");
    }
  }

  /** Makes the column fail with a message that quotes {@code description}. */
  private void rejectValue(long value, String description) {
    replaceValue(value, "\"" + description + "\"");
  }

  private static @Nullable DataType findFieldType(DataType rowType, String name) {
    DataType type = null;
    for (DataType.Field field : rowType.fields()) {
      if (field.name().equals(name)) {
        return field.type();
      } else if (field.name().equalsIgnoreCase(name)) {
        type = field.type();
      }
    }
    return type;
  }

  private void visitChildren(long value, Consumer<JsonCursor> visitor) {
    if (value >= 0 && JsonScanner.isContainerStart(cursor.getFirstByte(value))) {
      JsonCursor children = new JsonCursor(arena);
      children.open(value);
      while (children.advance()) {
        visitor.accept(children);
      }
    }
  }

  /** Returns -1 unless {@code value} is an object with that member. */
  private long findMember(long value, String name) {
    return value >= 0 && cursor.getFirstByte(value) == '{'
        ? cursor.findMemberIgnoringCase(value, name)
        : -1;
  }
}
