package dev.spillway.engine.json;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the event inside the envelope of Kafka Connect or Debezium. The result depends on the
 * record and the table's declared columns, not on the columns that views read.
 */
final class Envelope {
  static final String OPERATION_NAME = "op";
  static final String SCHEMA_NAME = "schema";

  /** Debezium's objects of metadata. Only a ROW column reads them. */
  static final List<String> METADATA_NAMES = List.of("source", "transaction", "updateDescription");

  private static final Set<String> CONNECT_NAMES = Set.of(SCHEMA_NAME, "payload");
  private static final Set<String> DEBEZIUM_NAMES =
      Set.of(
          "before",
          "after",
          OPERATION_NAME,
          "source",
          "ts_ms",
          "ts_us",
          "ts_ns",
          "transaction",
          "updateDescription");
  private static final Set<String> OPERATIONS = Set.of("c", "r", "u", "d", "t", "m");

  private final ByteArena arena;
  private final JsonMember root;
  private final JsonCursor cursor;
  private final WrapperCheck wrapperCheck;
  private @Nullable DataType rowType;

  /** The members of the current object that one of the two envelopes can have. */
  private final Map<String, Long> valueByName = new HashMap<>();

  private boolean hasOtherMember;
  private boolean hasOtherColumn;

  Envelope(ByteArena arena, JsonMember root) {
    this.arena = arena;
    this.root = root;
    cursor = new JsonCursor(arena);
    wrapperCheck = new WrapperCheck(arena, root);
  }

  void setFeatureLevel(int level) {
    wrapperCheck.setFeatureLevel(level);
  }

  /** Sets the flags of the table's top-level columns, once all are declared. */
  void flagColumns() {
    boolean hasOrdinaryColumn =
        root.getChildColumns().stream()
            .anyMatch(column -> !wrapperCheck.isAmbiguousColumn(column.getName()));
    for (JsonMember column : root.getChildColumns()) {
      if (!wrapperCheck.isAmbiguousColumn(column.getName())) {
        column.flags = JsonMember.ORDINARY_COLUMN;
      } else if (hasOrdinaryColumn) {
        column.flags = JsonMember.AMBIGUOUS_COLUMN;
      }
      if (column.getName().equalsIgnoreCase(SCHEMA_NAME) && root.hasColumn("payload")) {
        column.flags |= getSchemaFlags();
      }
      Objects.requireNonNull(column.anonymousAlias).flags = column.flags;
    }
  }

  /** The values in a schema decide whether a declared payload is converted. */
  int getSchemaFlags() {
    JsonMember payload = root.findColumnIgnoringCase("payload");
    boolean isRow = payload != null && payload.type.kind() == TypeKind.ROW;
    return JsonMember.ENVELOPE_MARKER | (isRow ? JsonMember.VALUE_DEPENDENT : 0);
  }

  /**
   * Returns the slice of the event in the valid {@code object}, or -1 if it is the event itself.
   * The event may be a converted copy that is appended to the arena.
   *
   * @throws DataException if it is an envelope without a new event, or an unknown envelope
   */
  long findEvent(long object) {
    readMembers(object);
    if (!hasOtherMember
        && valueByName.keySet().equals(CONNECT_NAMES)
        && (!root.hasColumn(SCHEMA_NAME) || root.hasColumn("payload"))
        && !wrapperCheck.isAmbiguousColumn("payload")) {
      return findConnectEvent();
    }
    if (isDebeziumEnvelope(object)) {
      if (hasContainerColumn("before") || hasContainerColumn("after")) {
        return -1;
      }
      if (!root.hasColumn("before")
          && !root.hasColumn("after")
          && !root.hasColumn(OPERATION_NAME)) {
        return getDebeziumEvent();
      }
    }
    wrapperCheck.checkRecord(object);
    return -1;
  }

  private boolean hasContainerColumn(String name) {
    return root.hasColumn(name) && !wrapperCheck.isAmbiguousColumn(name);
  }

  private void readMembers(long object) {
    valueByName.clear();
    hasOtherMember = false;
    hasOtherColumn = false;
    cursor.open(object);
    while (cursor.advance()) {
      String name = arena.getString(cursor.getName());
      if (CONNECT_NAMES.contains(name) || DEBEZIUM_NAMES.contains(name)) {
        valueByName.put(name, cursor.getValue());
      } else {
        hasOtherMember = true;
        hasOtherColumn = hasOtherColumn || root.hasColumn(name);
      }
    }
  }

  private long findConnectEvent() {
    if (rowType == null) {
      rowType = root.createRowType();
    }
    ConnectSchema schema = new ConnectSchema(arena, getValue(SCHEMA_NAME));
    if (!root.hasColumn("payload")) {
      return schema.convertPayload(getObject("payload"), rowType);
    }
    JsonMember column = root.findColumnIgnoringCase("payload");
    return column != null && column.type.kind() == TypeKind.ROW && hasFirstByte("payload", '{')
        ? schema.convertDeclaredPayload(getValue("payload"), column.createRowType())
        : -1;
  }

  /** Transformations can add any members, and a truncate or a message has no row. */
  private boolean isDebeziumEnvelope(long object) {
    boolean hasRow = valueByName.containsKey("after") || valueByName.containsKey("before");
    if (hasRow
        && !hasOtherMember
        && valueByName.containsKey(OPERATION_NAME)
        && DEBEZIUM_NAMES.containsAll(valueByName.keySet())) {
      return true;
    }
    String operation = cursor.getText(getValue(OPERATION_NAME));
    return OPERATIONS.contains(operation)
        && hasFirstByte("source", '{')
        && (hasRow || !hasOtherColumn || operation.equals("t") || operation.equals("m"))
        && !isTopLevelEvent(object);
  }

  /** An application's own event, such as an audit event, can use Debezium's member names. */
  private boolean isTopLevelEvent(long object) {
    if (!hasOtherColumn
        || cursor.findMemberIgnoringCase(getValue("source"), "connector") >= 0
        || cursor.findMemberIgnoringCase(getValue("source"), "db") >= 0) {
      return false;
    }
    Set<String> columns = wrapperCheck.listColumns(object);
    return columns.containsAll(wrapperCheck.listColumns(getValue("before")))
        && columns.containsAll(wrapperCheck.listColumns(getValue("after")));
  }

  private long getDebeziumEvent() {
    String operation = cursor.getText(getValue(OPERATION_NAME));
    if (!operation.equals("c") && !operation.equals("r")) {
      throw new DataException(
          "the Debezium event has op "
              + arena.getString(getValue(OPERATION_NAME))
              + "; only \"c\" and \"r\" are new events. To read others, declare the columns op and after"
              + ", or a PRIMARY KEY and 'format' = 'debezium-json'");
    }
    return getObject("after");
  }

  private long getObject(String name) {
    if (!hasFirstByte(name, '{')) {
      throw new DataException(
          "the envelope's member "
              + name
              + " is not an object"
              + (hasFirstByte(name, '"')
                  ? "; declare it as a STRING and read it with JSON_VALUE"
                  : ""));
    }
    return getValue(name);
  }

  private boolean hasFirstByte(String name, char expected) {
    return valueByName.containsKey(name) && cursor.getFirstByte(getValue(name)) == expected;
  }

  private long getValue(String name) {
    return valueByName.getOrDefault(name, -1L);
  }
}
