package dev.spillway.engine.json;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the event inside the envelope of Kafka Connect or Debezium. The result depends on the
 * record and the table's declared columns, not on the columns that views read.
 */
final class Envelope {
  /** Every Debezium envelope has it. Other envelopes are noticed by their lack of columns. */
  static final String MARKER_NAME = "after";

  private final ByteArena arena;
  private final JsonMember root;
  private final JsonCursor cursor;
  private final Set<String> connectNames = Set.of("schema", "payload");
  private final Set<String> debeziumNames =
      Set.of("before", "after", "op", "source", "ts_ms", "ts_us", "ts_ns", "transaction");

  Envelope(ByteArena arena, JsonMember root) {
    this.arena = arena;
    this.root = root;
    cursor = new JsonCursor(arena);
  }

  /**
   * Returns the slice of the event in the valid {@code object}, or -1 if it is the event itself.
   *
   * @throws DataException if it is an envelope without a new event, or an unknown envelope
   */
  long findEvent(long object) {
    Map<String, Long> valueByName = new LinkedHashMap<>();
    Set<String> declaredNames = new HashSet<>();
    cursor.open(object);
    while (cursor.advance()) {
      long nameSlice = cursor.getName();
      String name = arena.getString(nameSlice);
      valueByName.put(name, cursor.getValue());
      if (isDeclared(nameSlice)) {
        declaredNames.add(name);
      }
    }
    Set<String> names = valueByName.keySet();
    if (names.equals(connectNames) && declaredNames.isEmpty()) {
      return getEvent(valueByName, "payload");
    }
    Long operation = valueByName.get("op");
    if (operation != null
        && names.contains(MARKER_NAME)
        && debeziumNames.containsAll(names)
        && Collections.disjoint(declaredNames, List.of("before", "after", "op"))) {
      String text = arena.getString(operation);
      if (!text.equals("\"c\"") && !text.equals("\"r\"")) {
        throw new DataException(
            "the Debezium event has op "
                + text
                + "; only \"c\" and \"r\" are new events. To read others, declare the columns op and after");
      }
      return getEvent(valueByName, MARKER_NAME);
    }
    if (declaredNames.isEmpty()) {
      valueByName.forEach(this::checkNotWrapper);
    }
    return -1;
  }

  private long getEvent(Map<String, Long> valueByName, String name) {
    long event = valueByName.getOrDefault(name, -1L);
    if (cursor.getFirstByte(event) != '{') {
      throw new DataException("the envelope's member " + name + " is not an object");
    }
    return event;
  }

  private void checkNotWrapper(String name, long value) {
    if (cursor.getFirstByte(value) != '{') {
      return;
    }
    cursor.open(value);
    while (cursor.advance()) {
      long childName = cursor.getName();
      if (isDeclared(childName)) {
        throw new DataException(
            "the record has no column of the table, but its member %s has %s; declare %s as a ROW"
                .formatted(name, arena.getString(childName), name));
      }
    }
  }

  private boolean isDeclared(long name) {
    return root.columnByFoldedName != null
        && root.columnByFoldedName.containsKey(JsonMember.foldCase(arena.getString(name)));
  }
}
