package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record that holds its events inside an undeclared member, since reading the record
 * itself would give a row of NULLs.
 *
 * <p>A sparse event can have a nested object that happens to use a column's name. So a member
 * counts as a wrapper only if one object in it has more of the missing columns than the record has
 * columns. Less evidence suffices for the member names that envelopes commonly use.
 */
final class WrapperCheck {
  /** No type can be declared for a deeper object. */
  private static final int MAX_DEPTH = 16;

  private static final Set<String> COMMON_WRAPPER_NAMES =
      Set.of(
          "after",
          "batch",
          "before",
          "body",
          "data",
          "data_base64",
          "detail",
          "event",
          "events",
          "message",
          "messages",
          "payload",
          "properties",
          "record",
          "records",
          "value");

  /** Members of CloudEvents, EventBridge and Debezium, whose metadata a table may declare. */
  private static final Set<String> SIGNATURE_NAMES = Set.of("specversion", "detail-type", "after");

  /** The base64 encoding of a brace, a quote and a letter starts with "eyJ". */
  private static final int BASE64_OBJECT_PREFIX = 'e' | 'y' << 8 | 'J' << 16;

  private final ByteArena arena;
  private final JsonMember root;

  /** The columns that the current record has, in lower case. */
  private final Set<String> presentColumns = new HashSet<>();

  boolean checksDebeziumRows = true;

  WrapperCheck(ByteArena arena, JsonMember root) {
    this.arena = arena;
    this.root = root;
  }

  /** Returns whether the string content at {@code start} may be JSON text, plain or in base64. */
  static boolean mayEncodeJson(byte[] bytes, int start) {
    return JsonScanner.isContainerStart(bytes[start])
        || (Bytes.getWord(bytes, start) & 0xFFFFFF) == BASE64_OBJECT_PREFIX;
  }

  /** Throws {@link DataException} if the valid object {@code record} is a wrapper. */
  void checkRecord(long record) {
    presentColumns.clear();
    boolean hasSignature = false;
    JsonCursor cursor = new JsonCursor(arena);
    cursor.open(record);
    while (cursor.advance()) {
      String name = JsonMember.foldCase(arena.getString(cursor.getName()));
      hasSignature |= SIGNATURE_NAMES.contains(name);
      if (root.hasColumn(name)) {
        presentColumns.add(name);
      }
    }
    int requiredCount = hasSignature ? 1 : presentColumns.size();
    cursor.open(record);
    while (cursor.advance()) {
      String name = arena.getString(cursor.getName());
      if (!root.hasColumn(name)) {
        boolean isCommon = COMMON_WRAPPER_NAMES.contains(JsonMember.foldCase(name));
        String path =
            findColumnPath(cursor.getValue(), isCommon ? requiredCount : Integer.MAX_VALUE, 1);
        if (path != null) {
          throw createException(name, cursor.getValue(), path);
        }
      } else if (isAmbiguousColumn(name)) {
        checkAmbiguousColumn(name, cursor.getValue());
      }
    }
  }

  /** Returns whether {@code name} is both a scalar column and a common name of a wrapper. */
  boolean isAmbiguousColumn(String name) {
    JsonMember column = root.findColumnIgnoringCase(name);
    return column != null
        && COMMON_WRAPPER_NAMES.contains(JsonMember.foldCase(name))
        && switch (column.type.kind()) {
          case ROW, ARRAY, MAP -> false;
          default -> true;
        };
  }

  /** Returns the columns that {@code value} has, in lower case. It may be -1 or no object. */
  Set<String> listColumns(long value) {
    Set<String> columns = new LinkedHashSet<>();
    JsonCursor cursor = new JsonCursor(arena);
    if (value >= 0 && cursor.getFirstByte(value) == '{') {
      cursor.open(value);
      while (cursor.advance()) {
        String name = JsonMember.foldCase(arena.getString(cursor.getName()));
        if (root.hasColumn(name)) {
          columns.add(name);
        }
      }
    }
    return columns;
  }

  /** A STRING can hold any object, so that is an event only if it has the column's name too. */
  private void checkAmbiguousColumn(String name, long value) {
    if (!presentColumns.stream().allMatch(this::isAmbiguousColumn)) {
      return;
    }
    checkDebeziumRows(name, value);
    Set<String> columns = listColumns(value);
    if (Objects.requireNonNull(root.findColumnIgnoringCase(name)).type.kind() == TypeKind.STRING
        && !columns.contains(JsonMember.foldCase(name))) {
      return;
    }
    checkColumns(name, value, "", columns);
  }

  /** Connect's envelope can hold that of Debezium. */
  private void checkDebeziumRows(String name, long value) {
    JsonCursor cursor = new JsonCursor(arena);
    if (checksDebeziumRows
        && cursor.getFirstByte(value) == '{'
        && cursor.findMemberIgnoringCase(value, Envelope.OPERATION_NAME) >= 0
        && cursor.findMemberIgnoringCase(value, "source") >= 0) {
      for (String row : List.of("after", "before")) {
        checkColumns(
            name, value, row + ".", listColumns(cursor.findMemberIgnoringCase(value, row)));
      }
    }
  }

  private void checkColumns(String name, long value, String pathPrefix, Set<String> columns) {
    for (String column : columns) {
      if (!isAmbiguousColumn(column)) {
        throw createException(name, value, pathPrefix + column);
      }
    }
  }

  /**
   * Returns the path to a missing column in an event inside {@code value}, or null.
   *
   * @param requiredCount an object with this many columns, one of them missing, is an event too
   */
  private @Nullable String findColumnPath(long value, int requiredCount, int depth) {
    JsonCursor cursor = new JsonCursor(arena);
    long container = cursor.getFirstByte(value) == '"' ? decodeJsonText(cursor, value) : value;
    if (container < 0
        || depth > MAX_DEPTH
        || !JsonScanner.isContainerStart(cursor.getFirstByte(container))) {
      return null;
    }
    boolean isObject = cursor.getFirstByte(container) == '{';
    Set<String> columns = new HashSet<>();
    List<String> missingColumns = new ArrayList<>();
    cursor.open(container);
    while (cursor.advance()) {
      String name = isObject ? arena.getString(cursor.getName()) : "";
      String foldedName = JsonMember.foldCase(name);
      if (isObject
          && root.hasColumn(foldedName)
          && columns.add(foldedName)
          && !presentColumns.contains(foldedName)) {
        missingColumns.add(name);
      }
      String path = findColumnPath(cursor.getValue(), requiredCount, depth + 1);
      if (path != null) {
        return isObject ? name + "." + path : path;
      }
    }
    boolean isEvent =
        missingColumns.size() > presentColumns.size()
            || (!missingColumns.isEmpty() && columns.size() >= requiredCount);
    return isEvent ? missingColumns.getFirst() : null;
  }

  /** Appends the JSON that {@code string} encodes and returns its slice, or -1. */
  private long decodeJsonText(JsonCursor cursor, long string) {
    if (!mayEncodeJson(arena.getArray(), ByteArena.getOffset(string) + 1)) {
      return -1;
    }
    byte[] text = cursor.getText(string).getBytes(StandardCharsets.UTF_8);
    int offset = arena.getSize();
    try {
      arena.append(isBase64(string) ? Base64.getDecoder().decode(text) : text);
    } catch (IllegalArgumentException e) {
      return -1;
    }
    return cursor.validate(arena.getSliceFrom(offset));
  }

  private boolean isBase64(long encodedJson) {
    return !JsonScanner.isContainerStart(arena.getArray()[ByteArena.getOffset(encodedJson) + 1]);
  }

  private DataException createException(String name, long value, String path) {
    String remedy =
        switch (arena.getArray()[ByteArena.getOffset(value)]) {
          case '{' -> "declare " + name + " as a ROW";
          case '[' ->
              "send each event as a record, or declare " + name + " as an ARRAY and use UNNEST";
          default ->
              isBase64(value)
                  ? "decode its base64 and send the result"
                  : "declare " + name + " as a STRING and read it with JSON_VALUE";
        };
    return new DataException(
        "the record %s of the table, but its member %s has %s; %s"
            .formatted(
                presentColumns.isEmpty() ? "has no column" : "lacks columns", name, path, remedy));
  }
}
