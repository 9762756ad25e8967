package dev.spillway.engine.json;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record that holds its events inside one of its members, since reading the record itself
 * would give a row of NULLs.
 *
 * <p>Any member of a record without a column can hold the event. In a record with a column, only a
 * <em>body</em> can: a member with one of the {@link #GENERIC_BODY_NAMES}, or the body of a named
 * envelope whose required members the record has. So {@code {"id":1,"context":{"country":"DE"}}} is
 * an event, and {@code {"id":1,"data":{"country":"DE"}}} is refused.
 */
final class WrapperCheck {
  /** No type can be declared for a deeper object. */
  private static final int MAX_DEPTH = 16;

  private static final Set<String> GENERIC_BODY_NAMES = Set.of("data", "payload", "records");
  private static final List<String> DEBEZIUM_BODY_NAMES = List.of("after", "before");

  /**
   * The bodies of Kafka Connect, Debezium, CloudEvents, EventBridge, SNS and SQS, by the member
   * that identifies the envelope. All names are in lower case.
   */
  private static final Map<String, List<String>> BODY_NAMES_BY_SIGNATURE =
      Map.of(
          Envelope.SCHEMA_NAME,
          List.of("payload"),
          Envelope.OPERATION_NAME,
          DEBEZIUM_BODY_NAMES,
          "specversion",
          List.of("data", "data_base64"),
          "detail-type",
          List.of("detail"),
          "topicarn",
          List.of("message"),
          "receipthandle",
          List.of("body"));

  /**
   * As {@link #BODY_NAMES_BY_SIGNATURE}, from feature level 2: Segment, Mixpanel, PostHog,
   * Amplitude, Pub/Sub, Splunk, and the change streams of MongoDB and DynamoDB. A column with the
   * name of such a body is never ambiguous.
   */
  private static final Map<String, List<String>> FURTHER_BODY_NAMES_BY_SIGNATURE =
      Map.of(
          "event", List.of("properties"),
          "messageid", List.of("properties", "traits"),
          "anonymousid", List.of("properties", "traits"),
          "writekey", List.of("properties", "traits", "batch"),
          "event_type", List.of("event_properties"),
          "subscription", List.of("message"),
          "sourcetype", List.of("event"),
          "operationtype", List.of("fulldocument"),
          "eventsource", List.of("dynamodb"));

  private static final Set<String> ENVELOPE_BODY_NAMES = listEnvelopeBodyNames();

  /** The base64 encoding of a brace, a quote and a letter starts with "eyJ". */
  private static final int BASE64_OBJECT_PREFIX = 'e' | 'y' << 8 | 'J' << 16;

  private final ByteArena arena;
  private final JsonMember root;

  /** The columns that the current record has, in lower case. */
  private final Set<String> presentColumns = new HashSet<>();

  private boolean hasFurtherEnvelopes = true;

  WrapperCheck(ByteArena arena, JsonMember root) {
    this.arena = arena;
    this.root = root;
  }

  void setFeatureLevel(int level) {
    hasFurtherEnvelopes = level > Release.FIRST_LEVEL;
  }

  private static Set<String> listEnvelopeBodyNames() {
    Set<String> names = new HashSet<>();
    for (List<String> bodyNames : BODY_NAMES_BY_SIGNATURE.values()) {
      names.addAll(bodyNames);
    }
    return names;
  }

  /** Returns whether the string content at {@code start} may be JSON text, plain or in base64. */
  static boolean mayEncodeJson(byte[] bytes, int start) {
    return JsonScanner.isContainerStart(bytes[start])
        || (Bytes.getWord(bytes, start) & 0xFFFFFF) == BASE64_OBJECT_PREFIX;
  }

  /** Throws {@link DataException} if the valid object {@code record} is a wrapper. */
  void checkRecord(long record) {
    presentColumns.clear();
    Set<String> envelopeBodyNames = new HashSet<>();
    Set<String> otherBodyNames = new HashSet<>(GENERIC_BODY_NAMES);
    JsonCursor cursor = new JsonCursor(arena);
    cursor.open(record);
    while (cursor.advance()) {
      String name = JsonMember.foldCase(arena.getString(cursor.getName()));
      envelopeBodyNames.addAll(BODY_NAMES_BY_SIGNATURE.getOrDefault(name, List.of()));
      if (hasFurtherEnvelopes) {
        otherBodyNames.addAll(FURTHER_BODY_NAMES_BY_SIGNATURE.getOrDefault(name, List.of()));
      }
      if (root.hasColumn(name)) {
        presentColumns.add(name);
      }
    }
    cursor.open(record);
    while (cursor.advance()) {
      String name = arena.getString(cursor.getName());
      String foldedName = JsonMember.foldCase(name);
      boolean isEnvelopeBody = envelopeBodyNames.contains(foldedName);
      if (root.hasColumn(name)) {
        if (isEnvelopeBody && isAmbiguousColumn(name)) {
          checkAmbiguousColumn(name, cursor.getValue());
        }
      } else if (presentColumns.isEmpty()
          || isEnvelopeBody
          || otherBodyNames.contains(foldedName)) {
        String path = findMissingColumn(cursor.getValue(), 1);
        if (path != null) {
          throw createException(name, cursor.getValue(), path);
        }
      }
    }
  }

  /** Returns whether {@code name} is both a scalar column and the body of a named envelope. */
  boolean isAmbiguousColumn(String name) {
    JsonMember column = root.findColumnIgnoringCase(name);
    return column != null
        && ENVELOPE_BODY_NAMES.contains(JsonMember.foldCase(name))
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
    if (cursor.getFirstByte(value) == '{'
        && cursor.findMemberIgnoringCase(value, Envelope.OPERATION_NAME) >= 0
        && cursor.findMemberIgnoringCase(value, "source") >= 0) {
      for (String row : DEBEZIUM_BODY_NAMES) {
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

  /** Returns the path to a column inside {@code value} that the record lacks, or null. */
  private @Nullable String findMissingColumn(long value, int depth) {
    JsonCursor cursor = new JsonCursor(arena);
    long container = cursor.getFirstByte(value) == '"' ? decodeJsonText(cursor, value) : value;
    if (container < 0
        || depth > MAX_DEPTH
        || !JsonScanner.isContainerStart(cursor.getFirstByte(container))) {
      return null;
    }
    boolean isObject = cursor.getFirstByte(container) == '{';
    cursor.open(container);
    while (cursor.advance()) {
      String name = isObject ? arena.getString(cursor.getName()) : "";
      if (isObject && root.hasColumn(name) && !presentColumns.contains(JsonMember.foldCase(name))) {
        return name;
      }
      String path = findMissingColumn(cursor.getValue(), depth + 1);
      if (path != null) {
        return isObject ? name + "." + path : path;
      }
    }
    return null;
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
