package dev.spillway.engine.json;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a record of a keyed table into its change: a key, and that key's new row or its deletion.
 * The results are slices of the arena, in the form of {@link RowText}.
 */
public final class ChangeDecoder {
  /** The row of a deleted key. */
  public static final long NO_ROW = ByteArena.createSlice(0, 0);

  /** The result of {@link #getFormerKey} unless the key has changed. */
  public static final long NO_KEY = -1;

  static final int MAX_ROW_BYTES = 4 << 20;
  private static final int MAX_QUOTED_KEY_BYTES = 200;

  private final ByteArena arena;
  private final JsonDecoder decoder;
  private final JsonCursor cursor;
  private final KeyDecoder keys;
  private final boolean isDebezium;
  private final boolean hasRawKafkaKeys;
  private final List<Column> columns;
  private final byte[][] names;
  private final ValueVector[] vectors;
  private final ValueVector[] keyVectors;

  /** For each ARRAY or MAP column. Level 1 stores their text unchecked. */
  private final @Nullable NestedValueWriter[] collectionWriters;

  private final DataType eventType;
  private final ByteArena text = new ByteArena(256);
  private long key;
  private long row;
  private long formerKey;
  private boolean isKeyRaw;

  /** {@code table} must have a primary key. */
  public ChangeDecoder(TableDefinition table, ByteArena arena, int featureLevel) {
    this.arena = arena;
    cursor = new JsonCursor(arena);
    keys = new KeyDecoder(table, arena);
    isDebezium = table.primaryKey().orElseThrow().format() == PrimaryKey.Format.DEBEZIUM_JSON;
    hasRawKafkaKeys = table.primaryKey().orElseThrow().isRaw();
    columns = table.columns();
    names = RowText.encodeNames(columns);
    decoder = new JsonDecoder(arena, (Executor) null);
    decoder.setFeatureLevel(featureLevel);
    decoder.declareColumns(columns);
    vectors = bindColumns(columns, table.epochUnit());
    keyVectors = bindColumns(table.listKeyColumns(), table.epochUnit());
    if (isDebezium) {
      Arrays.stream(vectors).forEach(ValueVector::enableEpochDays);
    }
    collectionWriters = new NestedValueWriter[vectors.length];
    if (featureLevel == Release.FIRST_LEVEL) {
      Arrays.stream(vectors).forEach(ValueVector::refuseSignedYears);
      keys.refuseSignedYears();
    } else {
      Arrays.setAll(collectionWriters, index -> createCollectionWriter(vectors[index]));
    }
    DataType rowType = decoder.getRoot().createRowType();
    eventType =
        DataType.elementRow(
            List.of(new DataType.Field("before", rowType), new DataType.Field("after", rowType)));
  }

  private @Nullable NestedValueWriter createCollectionWriter(ValueVector column) {
    if (!column.type.kind().isJsonText()) {
      return null;
    }
    NestedValueWriter writer = new NestedValueWriter(column.type, arena, column.epochUnit);
    writer.omitNullMembers();
    if (isDebezium) {
      writer.enableEpochDays();
    }
    return writer;
  }

  private ValueVector[] bindColumns(List<Column> bound, EpochUnit epochUnit) {
    return bound.stream()
        .map(column -> decoder.bindColumn(column, 1, epochUnit))
        .toArray(ValueVector[]::new);
  }

  /**
   * Decodes a record. Its key and value are slices of the arena, or negative for null.
   *
   * @param isKafkaRecord false for a line of an HTTP request, whose key is always JSON
   * @throws DataException if the record is invalid, and so changes nothing
   */
  public void decode(long recordKey, long value, boolean isKafkaRecord) {
    isKeyRaw = hasRawKafkaKeys && isKafkaRecord;
    formerKey = NO_KEY;
    if (value < 0) {
      decodeTombstone(recordKey);
    } else if (isDebezium) {
      decodeEvent(recordKey, decoder.findObject(value, true));
    } else {
      try {
        decodeRow(value);
      } catch (DataException e) {
        long object = cursor.validate(value);
        if (!isObject(object) || !isNull(ConnectSchema.findPayload(cursor, object))) {
          throw e;
        }
        decodeTombstone(recordKey);
      }
    }
  }

  public long getKey() {
    return key;
  }

  /** Returns the new row of {@link #getKey}, or {@link #NO_ROW}. */
  public long getRow() {
    return row;
  }

  /** Returns another key whose row the record deletes, because it updates the key itself. */
  public long getFormerKey() {
    return formerKey;
  }

  private void decodeRow(long value) {
    decoder.decode(value, 0);
    for (ValueVector vector : vectors) {
      if (vector.states[0] == ValueVector.FAILED) {
        throw new DataException(vector.getFailure(0));
      }
    }
    key = keys.appendKey(keyVectors);
    text.clearAndTrim();
    RowText.appendRow(text, columns, names, vectors, collectionWriters);
    if (text.getSize() > MAX_ROW_BYTES) {
      throw new DataException("the row exceeds " + MAX_ROW_BYTES + " bytes");
    }
    row = arena.append(text, text.getSliceFrom(0));
  }

  /** A dead letter holds only the record's value, so the reason quotes the key. */
  private void decodeTombstone(long recordKey) {
    if (recordKey < 0) {
      throw new DataException("the record deletes a row, but has no key");
    }
    try {
      key = isKeyRaw ? keys.decodeRawKey(recordKey) : keys.decodeRecordKey(recordKey);
      row = NO_ROW;
    } catch (DataException e) {
      int length = Math.min(ByteArena.getLength(recordKey), MAX_QUOTED_KEY_BYTES);
      String quoted =
          arena.getString(ByteArena.createSlice(ByteArena.getOffset(recordKey), length));
      throw new DataException("cannot delete the key " + quoted + ": " + e.getReason());
    }
  }

  private void decodeEvent(long recordKey, long object) {
    long payload = ConnectSchema.findPayload(cursor, object);
    if (isNull(payload)) {
      decodeTombstone(recordKey);
      return;
    }
    long event =
        isObject(payload) ? ConnectSchema.convertEnvelope(cursor, object, eventType) : object;
    String operation = cursor.getText(cursor.findMember(event, Envelope.OPERATION_NAME));
    switch (operation) {
      case "c", "r" -> decodeNewRow(event);
      case "u" -> {
        decodeNewRow(event);
        long oldKey = decodeOldKey(event);
        formerKey = oldKey == NO_KEY || arena.isSameText(oldKey, key) ? NO_KEY : oldKey;
      }
      case "d" -> {
        key = decodeOldKey(event);
        row = NO_ROW;
        if (key == NO_KEY) {
          decodeTombstone(recordKey);
        }
      }
      case "t" ->
          throw new DataException(
              "a Debezium truncate is not applied; drop the table, and create it again in a second script");
      default ->
          throw new DataException(
              "expected a Debezium event whose op is \"c\", \"r\", \"u\" or \"d\"; for plain rows set 'format' = 'json'");
    }
  }

  private void decodeNewRow(long event) {
    long after = cursor.findMember(event, "after");
    if (!isObject(after)) {
      throw new DataException("the Debezium event's member after is not an object");
    }
    decodeRow(after);
  }

  /** A database can be set to log no old row, or only some of its columns. */
  private long decodeOldKey(long event) {
    long before = cursor.findMember(event, "before");
    return isObject(before) && keys.hasKey(before) ? keys.decodeObject(before) : NO_KEY;
  }

  private boolean isObject(long value) {
    return value >= 0 && cursor.getFirstByte(value) == '{';
  }

  private boolean isNull(long value) {
    return value >= 0 && cursor.getFirstByte(value) == 'n';
  }
}
