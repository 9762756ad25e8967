package dev.spillway.engine.json.migration;

import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.json.JsonDecoder;
import dev.spillway.engine.json.JsonMember;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which releases 0.1.0 and 0.2.0 rejected a valid JSON object for all views. They
 * identify the records that a window of such a release lacks. Each check throws {@link
 * DataException} for a rejected record.
 */
public final class EarlierInputRules {
  private static final Pattern VERSION_3_TIMESTAMP =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d([Tt ]([01]\\d|2[0-3])(:[0-5]\\d){2}(\\.\\d+)?"
              + "([Zz]|[+-](0\\d|1[0-8]):?[0-5]\\d)?)?");
  private static final Set<String> VERSION_4_DEBEZIUM_NAMES =
      Set.of("before", "after", "op", "source", "ts_ms", "ts_us", "ts_ns", "transaction");

  private final JsonDecoder decoder;
  private final ByteArena arena;
  private final JsonMember root;

  public EarlierInputRules(JsonDecoder decoder) {
    this.decoder = decoder;
    arena = decoder.getArena();
    root = decoder.getRoot();
  }

  /**
   * Returns why the release with sequencer entry version {@code entryVersion}, from 3 to 5,
   * rejected {@code text} for all views, or null. The content of {@code row} is then undefined.
   */
  public @Nullable String findReason(long text, int row, int entryVersion) {
    int arenaSize = arena.getSize();
    try {
      switch (entryVersion) {
        case 3 -> checkVersion3Types(decoder.findObject(text, false), root, row);
        case 4 -> checkVersion4Envelopes(decoder.findObject(text, true));
        default -> decoder.decode(text, row);
      }
      return null;
    } catch (DataException e) {
      return e.getReason();
    } finally {
      arena.setSize(arenaSize);
    }
  }

  /** Release 0.1.0 converted no value to another type. Overwrites {@code row} of the vectors. */
  private void checkVersion3Types(long object, JsonMember owner, int row) {
    JsonCursor cursor = new JsonCursor(arena);
    cursor.open(object);
    while (cursor.advance()) {
      String name = arena.getString(cursor.getName());
      for (JsonMember column : owner.getChildColumns()) {
        if (column.vector != null && column.getName().equals(name)) {
          checkVersion3Value(cursor, column, column.vector, row);
        }
      }
    }
  }

  private void checkVersion3Value(
      JsonCursor cursor, JsonMember column, ValueVector vector, int row) {
    long value = cursor.getValue();
    TypeKind kind = vector.type.kind();
    byte first = cursor.getFirstByte(value);
    if (first == '{' && kind == TypeKind.ROW) {
      checkVersion3Types(value, column, row);
      return;
    }
    boolean hasColumnType =
        switch (kind) {
          case BOOLEAN -> first == 't' || first == 'f';
          case INT, BIGINT, DECIMAL, DOUBLE -> first == '-' || Character.isDigit(first);
          case STRING -> first == '"';
          case TIMESTAMP -> VERSION_3_TIMESTAMP.matcher(cursor.getText(value)).matches();
          default -> false;
        };
    try {
      if (hasColumnType) {
        cursor.decode(value, vector, row);
      } else if (first != 'n') {
        throw new DataException("release 0.1.0 did not read this value as " + vector.type);
      }
    } catch (DataException e) {
      throw new DataException("column " + column.columnName + ": " + e.getReason());
    }
  }

  /** Release 0.2.0 recognized an envelope by the members of the record alone. */
  private void checkVersion4Envelopes(long record) {
    long object = record;
    while (true) {
      Map<String, Long> valueByName = readMembers(object);
      Set<String> names = valueByName.keySet();
      List<String> columns = names.stream().filter(root::hasColumn).toList();
      if (columns.isEmpty() && names.equals(Set.of("schema", "payload"))) {
        object = valueByName.getOrDefault("payload", -1L);
      } else if (names.containsAll(List.of("op", "after"))
          && VERSION_4_DEBEZIUM_NAMES.containsAll(names)
          && Collections.disjoint(columns, List.of("before", "after", "op"))) {
        String operation = arena.getString(valueByName.getOrDefault("op", -1L));
        checkVersion4(operation.equals("\"c\"") || operation.equals("\"r\""));
        object = valueByName.getOrDefault("after", -1L);
      } else {
        checkVersion4(
            !columns.isEmpty() || valueByName.values().stream().noneMatch(this::hasColumnMember));
        return;
      }
      checkVersion4(isObject(object));
    }
  }

  private static void checkVersion4(boolean isValid) {
    if (!isValid) {
      throw new DataException("release 0.2.0 read the record as an envelope without a new event");
    }
  }

  private boolean hasColumnMember(long value) {
    return isObject(value) && readMembers(value).keySet().stream().anyMatch(root::hasColumn);
  }

  private boolean isObject(long value) {
    return arena.getArray()[ByteArena.getOffset(value)] == '{';
  }

  private Map<String, Long> readMembers(long object) {
    Map<String, Long> valueByName = new HashMap<>();
    JsonCursor cursor = new JsonCursor(arena);
    cursor.open(object);
    while (cursor.advance()) {
      valueByName.put(arena.getString(cursor.getName()), cursor.getValue());
    }
    return valueByName;
  }
}
