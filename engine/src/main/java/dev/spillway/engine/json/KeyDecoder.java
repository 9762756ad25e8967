package dev.spillway.engine.json;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the primary key of a keyed table, in the forms that Kafka's serializers write, and appends
 * its {@link RowText} to the arena. Each method throws {@link DataException} for an invalid key.
 */
public final class KeyDecoder {
  static final int MAX_KEY_BYTES = 64 << 10;

  private final ByteArena arena;
  private final JsonCursor cursor;
  private final List<Column> columns;
  private final ValueVector[] vectors;
  private final DataType objectType;
  private final ByteArena text = new ByteArena(64);

  KeyDecoder(TableDefinition table, ByteArena arena) {
    this.arena = arena;
    cursor = new JsonCursor(arena);
    columns = table.listKeyColumns();
    vectors =
        columns.stream()
            .map(column -> new ValueVector(column.type(), arena, 1, table.epochUnit()))
            .toArray(ValueVector[]::new);
    if (table.primaryKey().orElseThrow().format() == PrimaryKey.Format.DEBEZIUM_JSON) {
      Arrays.stream(vectors).forEach(ValueVector::enableEpochDays);
    }
    objectType =
        DataType.elementRow(
            columns.stream()
                .map(column -> new DataType.Field(column.getName(), column.type()))
                .toList());
  }

  /** See {@link ValueVector#refuseSignedYears}. */
  void refuseSignedYears() {
    Arrays.stream(vectors).forEach(ValueVector::refuseSignedYears);
  }

  /** Returns the stored text of the key that the JSON object {@code json} names. */
  public static String decodeKey(TableDefinition table, String json) {
    ByteArena arena = new ByteArena(0);
    JsonOutput.appendSyntax(arena, json);
    return arena.getString(new KeyDecoder(table, arena).decodeRecordKey(arena.getSliceFrom(0)));
  }

  /** Reads the key of a Kafka record as JSON, or else as text. It may be any bytes. */
  long decodeRecordKey(long recordKey) {
    if (ByteArena.getLength(recordKey) > ChangeDecoder.MAX_ROW_BYTES) {
      throw new DataException("the key exceeds " + MAX_KEY_BYTES + " bytes");
    }
    // A number at the end of the key must not continue in the bytes that follow it.
    long key = arena.append(arena, recordKey);
    arena.appendByte(0);
    long json = cursor.validate(skipPrefix(key));
    if (json >= 0 && cursor.getFirstByte(json) == '{') {
      long payload = ConnectSchema.findPayload(cursor, json);
      return payload < 0 ? decodeObject(json) : decodeEnvelope(json, payload);
    }
    checkSingleColumn();
    TypeKind kind = vectors[0].type.kind();
    if (json >= 0 && (kind != TypeKind.STRING || cursor.getFirstByte(json) == '"')) {
      return decodeScalar(json);
    }
    try {
      return decodeScalar(quoteText(key));
    } catch (DataException e) {
      throw kind == TypeKind.INT || kind == TypeKind.BIGINT
          ? new DataException(
              e.getReason() + "; for IntegerSerializer or LongSerializer set 'key.format' = 'raw'")
          : e;
    }
  }

  /** Reads the key of a Kafka record that is a big-endian integer, or the bytes of a string. */
  long decodeRawKey(long key) {
    int start = ByteArena.getOffset(key);
    int length = ByteArena.getLength(key);
    if (vectors[0].type.kind() == TypeKind.STRING) {
      if (length > MAX_KEY_BYTES || !JsonOutput.isUtf8(arena.getArray(), start, length)) {
        throw new DataException("the key is not UTF-8 of at most " + MAX_KEY_BYTES + " bytes");
      }
      vectors[0].setRaw(0, key);
    } else if (length == Integer.BYTES || length == Long.BYTES) {
      ByteBuffer bytes = ByteBuffer.wrap(arena.getArray(), start, length);
      vectors[0].setLong(0, length == Integer.BYTES ? bytes.getInt() : bytes.getLong());
    } else {
      throw new DataException("with 'key.format' = 'raw', the key must have 4 or 8 bytes");
    }
    return appendKey(vectors);
  }

  /** Reads the key columns from the members of a valid object. */
  long decodeObject(long object) {
    for (int index = 0; index < vectors.length; index++) {
      decodeValue(findColumn(object, index), index);
    }
    return appendKey(vectors);
  }

  /** Returns whether a valid object has a value for each key column. */
  boolean hasKey(long object) {
    return IntStream.range(0, vectors.length)
        .mapToLong(index -> findColumn(object, index))
        .allMatch(value -> value >= 0 && cursor.getFirstByte(value) != 'n');
  }

  /** Returns the slice of the key in the first row of {@code keyVectors}. */
  long appendKey(ValueVector[] keyVectors) {
    for (int index = 0; index < keyVectors.length; index++) {
      if (keyVectors[index].isAbsent(0)) {
        throw new DataException(
            "the primary key column " + columns.get(index).getName() + " is missing or null");
      }
    }
    text.clearAndTrim();
    RowText.appendKey(text, keyVectors, 0);
    if (text.getSize() > MAX_KEY_BYTES) {
      throw new DataException("the key exceeds " + MAX_KEY_BYTES + " bytes");
    }
    return arena.append(text, text.getSliceFrom(0));
  }

  private long findColumn(long object, int index) {
    String name = columns.get(index).getName();
    long value = cursor.findMember(object, name);
    return value >= 0 ? value : cursor.findMemberIgnoringCase(object, name);
  }

  private long decodeEnvelope(long envelope, long payload) {
    if (cursor.getFirstByte(payload) == '{') {
      return decodeObject(ConnectSchema.convertEnvelope(cursor, envelope, objectType));
    }
    checkSingleColumn();
    return decodeScalar(ConnectSchema.convertEnvelope(cursor, envelope, vectors[0].type));
  }

  private long decodeScalar(long value) {
    decodeValue(value, 0);
    return appendKey(vectors);
  }

  private void decodeValue(long value, int index) {
    try {
      cursor.decode(value, vectors[index], 0);
    } catch (DataException e) {
      throw new DataException("column " + columns.get(index).getName() + ": " + e.getReason());
    }
  }

  private void checkSingleColumn() {
    if (columns.size() > 1) {
      throw new DataException(
          "the key must be a JSON object with the members "
              + columns.stream().map(Column::getName).toList());
    }
  }

  /** Skips a byte order mark or the Schema Registry's header, unless the key can be a long. */
  private long skipPrefix(long key) {
    int start = ByteArena.getOffset(key);
    int length = ByteArena.getLength(key);
    int prefixBytes = 0;
    if (length > Long.BYTES && arena.getArray()[start] == 0) {
      prefixBytes = JsonDecoder.REGISTRY_HEADER_BYTES;
    } else if (length > Integer.BYTES
        && (Bytes.getWord(arena.getArray(), start) & 0xFFFFFF) == JsonDecoder.BYTE_ORDER_MARK) {
      prefixBytes = 3;
    }
    return ByteArena.createSlice(start + prefixBytes, length - prefixBytes);
  }

  /** Returns the JSON string of a key that is plain text. */
  private long quoteText(long key) {
    int start = ByteArena.getOffset(key);
    int length = ByteArena.getLength(key);
    String content = arena.getString(key);
    if (!JsonOutput.isUtf8(arena.getArray(), start, length) || content.startsWith("\0")) {
      throw new DataException(
          "the key is neither JSON nor text; Avro and Protobuf are not supported");
    }
    if (content.startsWith("Struct{") && content.endsWith("}")) {
      throw new DataException(
          "the key is a Struct that was written as text; set key.converter to the JsonConverter");
    }
    int quotedStart = arena.getSize();
    JsonOutput.appendString(arena, content);
    return arena.getSliceFrom(quotedStart);
  }
}
