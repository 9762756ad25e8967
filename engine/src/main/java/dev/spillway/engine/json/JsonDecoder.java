package dev.spillway.engine.json;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes JSON objects from an arena into the vectors of the bound columns, in one pass.
 *
 * <p>The whole text is validated, but only bound columns are converted, by {@link ValueDecoder}. A
 * value that does not convert is a failure of its column, not of the record. A missing member is
 * NULL, and the last of duplicate members wins. A name in another letter case is read only if the
 * exact one is missing. An {@link Envelope} is unwrapped. Strings are slices of the arena, copied
 * only if they have escapes. See {@link JsonMember} for how names are matched. Records of the most
 * common {@link RecordShape} are decoded by generated code.
 */
public final class JsonDecoder {

  /** Unbound names are remembered to predict their neighbors; these two limits bound the memory. */
  private static final int MAX_LEARNED_MEMBERS = 2048;

  private static final int MAX_LEARNED_NAME_LENGTH = 64;

  /** One record in this many updates predictions, which wastes little when they keep failing. */
  private static final int LEARNING_INTERVAL = 16;

  /** A prime, so that the samples do not follow a period of the input. */
  private static final int SHAPE_SAMPLE_INTERVAL = 4099;

  /** Each envelope can add a converted copy of the record to the arena. */
  static final int MAX_ENVELOPE_DEPTH = 4;

  static final int BYTE_ORDER_MARK = 0xBFBBEF;

  /** The byte 0 and a schema id, which Confluent's serializers put before the JSON. */
  static final int REGISTRY_HEADER_BYTES = 5;

  private static final String ONE_OBJECT_RULE = "a record must hold one JSON object";

  private final ByteArena arena;
  private final Envelope envelope;
  private final JsonMember root = JsonMember.createAnonymous();

  /** Stands for every name that is not remembered, at any depth. */
  private final JsonMember unknownMember = JsonMember.createAnonymous();

  /** As {@link #unknownMember}, for the name of a top-level column inside another object. */
  private final JsonMember nestedColumnName = JsonMember.createAnonymous();

  private long objectCount;

  /** The union of the flags of the current record's members, at any depth. */
  private int recordFlags;

  private int learnedMemberCount;
  private int recordCount;
  private boolean isLearning;

  /** The second result of {@link #parseSeparator}. */
  private JsonMember parsedMember = root;

  private final ShapeSelector shapes;

  /** The shape of the current record, if that is a sample. */
  private @Nullable RecordShape sample;

  /**
   * Generates code on {@code compilerThread}, if given. That pays only if decoding is a large share
   * of the cost of a record.
   */
  public JsonDecoder(ByteArena arena, @Nullable Executor compilerThread) {
    this(
        arena,
        compilerThread == null
            ? new ShapeSelector(Long.MAX_VALUE, Runnable::run)
            : new ShapeSelector(SHAPE_SAMPLE_INTERVAL, compilerThread));
  }

  JsonDecoder(ByteArena arena, ShapeSelector shapes) {
    this.arena = arena;
    this.shapes = shapes;
    envelope = new Envelope(arena, root);
    nestedColumnName.flags = JsonMember.ENVELOPE_MARKER;
  }

  /** Selects the rules of a lower level than the highest. Call it before the first decode. */
  public void setFeatureLevel(int level) {
    envelope.setFeatureLevel(level);
  }

  /**
   * Declares all columns of the table, bound or not, so that no view's values depend on which
   * columns other views read. Call it before the first decode.
   */
  public void declareColumns(List<Column> columns) {
    for (Column column : columns) {
      findOrAddMember(column.path()).type = column.type();
    }
    envelope.flagColumns();
  }

  /** Returns the vector that receives {@code column}. Call it before the first decode. */
  public ValueVector bindColumn(Column column, int capacity, EpochUnit epochUnit) {
    List<String> path = column.path();
    JsonMember member = findOrAddMember(path);
    if (member.vector != null) {
      return member.vector;
    }
    ValueVector vector = new ValueVector(column.type(), arena, capacity, epochUnit);
    member.vector = vector;
    member.type = column.type();
    member.columnName = column.getName();
    for (int depth = 0; depth < path.size(); depth++) {
      JsonMember ancestor = findOrAddMember(path.subList(0, depth));
      int count = ancestor.descendantVectors.length;
      ancestor.descendantVectors = Arrays.copyOf(ancestor.descendantVectors, count + 1);
      ancestor.descendantVectors[count] = vector;
    }
    if (path.size() > 1) {
      bindColumn(new Column(path.subList(0, path.size() - 1), DataType.ROW), capacity, epochUnit);
    }
    return vector;
  }

  private JsonMember findOrAddMember(List<String> path) {
    JsonMember member = root;
    for (String name : path) {
      byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
      JsonMember child =
          member
              .getChildren()
              .find(Arrays.copyOf(bytes, bytes.length + JsonMember.NAME_PADDING), 0, bytes.length);
      member = child != null ? child : member.declareChild(bytes);
    }
    return member;
  }

  /**
   * Decodes the arena slice {@code text} into {@code row} of every bound vector.
   *
   * @throws DataException if the text is not one JSON object with an event; the row's content is
   *     then undefined
   */
  public void decode(long text, int row) {
    int start = ByteArena.getOffset(text);
    int end = start + ByteArena.getLength(text);
    // Unescaped copies are shorter than the text, so the array is not replaced while it is read.
    byte[] bytes = arena.reserve(end - start + 1);
    if (bytes[start] == 0 && end - start > REGISTRY_HEADER_BYTES) {
      start = skipRegistryHeader(bytes, start);
    }
    if (end == arena.getSize()) {
      arena.appendByte(0);
    }
    byte byteAfterText = bytes[end];
    bytes[end] = 0;
    try {
      if (shapes.countRecord()) {
        parseSample(bytes, start, end, row);
      } else if (!tryDecodeShape(bytes, start, end, row)) {
        parseRecord(bytes, start, end, row);
      }
    } finally {
      arena.getArray()[end] = byteAfterText;
    }
  }

  /** Returns the member whose children are the top-level columns. */
  public JsonMember getRoot() {
    return root;
  }

  public ByteArena getArena() {
    return arena;
  }

  /** Returns the slice of the valid object in {@code text}. */
  public long findObject(long text, boolean allowsRegistryHeader) {
    int start = ByteArena.getOffset(text);
    int end = start + ByteArena.getLength(text);
    byte[] bytes = arena.reserve(end - start + 1);
    if (allowsRegistryHeader && bytes[start] == 0 && end - start > REGISTRY_HEADER_BYTES) {
      start = skipRegistryHeader(bytes, start);
    }
    if (end - start >= 3 && (Bytes.getWord(bytes, start) & 0xFFFFFF) == BYTE_ORDER_MARK) {
      start += 3;
    }
    long object = new JsonCursor(arena).validate(ByteArena.createSlice(start, end - start));
    if (object < 0 || bytes[ByteArena.getOffset(object)] != '{') {
      throw new DataException("invalid JSON: " + ONE_OBJECT_RULE);
    }
    return object;
  }

  private static int skipRegistryHeader(byte[] bytes, int start) {
    int jsonStart = start + REGISTRY_HEADER_BYTES;
    if (bytes[jsonStart] != '{' && !JsonScanner.isWhitespace(bytes[jsonStart])) {
      throw new DataException(
          "expected a JSON object after the Schema Registry header; Avro and Protobuf are not supported");
    }
    return jsonStart;
  }

  /** Returns false for a record of another shape, and for an invalid one. */
  private boolean tryDecodeShape(byte[] bytes, int start, int end, int row) {
    ShapeDecoder decoder = shapes.getDecoder();
    if (decoder == null) {
      return false;
    }
    int arenaSize = arena.getSize();
    try {
      if (decoder.decode(bytes, start, row) == end) {
        return true;
      }
    } catch (SyntaxException | DataException e) {
      // The parser finds the error again, and describes it.
    }
    arena.setSize(arenaSize);
    return false;
  }

  private void parseSample(byte[] bytes, int start, int end, int row) {
    RecordShape shape = new RecordShape(start);
    sample = shape;
    try {
      parseRecord(bytes, start, end, row);
    } finally {
      sample = null;
    }
    shape.finish(bytes, end);
    shapes.addSample(shape);
  }

  private void parseRecord(byte[] bytes, int start, int end, int row) {
    isLearning = recordCount++ % LEARNING_INTERVAL == 0;
    try {
      boolean hasMark = (Bytes.getWord(bytes, start) & 0xFFFFFF) == BYTE_ORDER_MARK;
      int objectStart = JsonScanner.skipWhitespace(bytes, hasMark ? start + 3 : start);
      if (bytes[objectStart] != '{') {
        throw new SyntaxException(
            bytes[objectStart] == '['
                ? "found an array, but " + ONE_OBJECT_RULE
                : "expected an object",
            objectStart);
      }
      recordFlags = 0;
      int position =
          JsonScanner.skipWhitespace(bytes, decodeObject(bytes, objectStart, root, row, 1));
      if (position != end) {
        throw new SyntaxException("unexpected text after the object; " + ONE_OBJECT_RULE, position);
      }
      if (mayBeEnvelope()) {
        unwrapEnvelopes(objectStart, row);
      }
    } catch (SyntaxException e) {
      String cause = e.position >= end ? "unexpected end of text" : e.getMessage();
      throw new DataException("invalid JSON at byte " + (e.position - start) + ": " + cause);
    }
  }

  /**
   * Decodes the event in the valid object at {@code start}, if that is an envelope. A column that
   * the event lacks keeps the value of the envelope's member, such as Debezium's ts_ms.
   */
  private void unwrapEnvelopes(int start, int row) {
    long object = ByteArena.createSlice(start, 0);
    if ((recordFlags & JsonMember.VALUE_DEPENDENT) != 0 || hasOnlyAmbiguousColumns()) {
      stopSample();
    }
    for (int depth = 0; mayBeEnvelope(); depth++) {
      int decodedSize = arena.getSize();
      object = envelope.findEvent(object);
      arena.setSize(
          object < 0
              ? decodedSize
              : Math.max(decodedSize, ByteArena.getOffset(object) + ByteArena.getLength(object)));
      if (object < 0) {
        return;
      }
      if (depth == MAX_ENVELOPE_DEPTH) {
        throw new DataException(
            "the record is inside more than " + MAX_ENVELOPE_DEPTH + " envelopes");
      }
      stopSample();
      recordFlags = 0;
      clearMetadataColumns(row);
      decodeMembers(
          arena.reserve(ByteArena.getLength(object)), ByteArena.getOffset(object), root, row, 1);
    }
  }

  private boolean mayBeEnvelope() {
    return (recordFlags & JsonMember.ENVELOPE_MARKER) != 0 || hasOnlyAmbiguousColumns();
  }

  private boolean hasOnlyAmbiguousColumns() {
    return (recordFlags & (JsonMember.AMBIGUOUS_COLUMN | JsonMember.ORDINARY_COLUMN))
        == JsonMember.AMBIGUOUS_COLUMN;
  }

  private void clearMetadataColumns(int row) {
    for (String name : Envelope.METADATA_NAMES) {
      JsonMember column = root.findColumnIgnoringCase(name);
      if (column != null && column.vector != null && column.type.kind() != TypeKind.ROW) {
        column.vector.setNull(row);
      }
    }
  }

  /** Decodes the object whose brace is at {@code start} and returns the position after it. */
  private int decodeObject(byte[] bytes, int start, JsonMember owner, int row, int depth) {
    JsonScanner.checkDepth(depth, start);
    clearDescendants(owner, row);
    return decodeMembers(bytes, start, owner, row, depth);
  }

  /** As {@link #decodeObject}, but a column without a member keeps its value. */
  private int decodeMembers(byte[] bytes, int start, JsonMember owner, int row, int depth) {
    long objectNumber = ++objectCount;

    JsonMember member = owner.getChildren().start;
    int position = start + 1;
    while (true) {
      if (member.matchesSeparator(bytes, position)) {
        position += member.separatorLength;
        member = member.successor;
      } else {
        int tokenStart = JsonScanner.skipWhitespace(bytes, position);
        if (bytes[tokenStart] == '}') {

          return tokenStart + 1;
        }
        int valueStart = parseSeparator(bytes, tokenStart, owner, position == start + 1);
        if (isLearning && member != unknownMember && member != nestedColumnName) {
          member.recordSuccessor(parsedMember, bytes, position, valueStart - position);
        }
        member = parsedMember;
        position = valueStart;
      }
      position = JsonScanner.skipWhitespace(bytes, position);
      int valueStart = position;
      recordFlags |= member.flags;
      member.exactObjectNumber = objectNumber;
      JsonMember aliased = member.aliasedColumn;
      JsonMember column =
          aliased == null || aliased.exactObjectNumber == objectNumber ? member : aliased;
      ValueVector vector = column.vector;
      if (vector == null) {
        position = skipValue(bytes, position, member, row, depth);
      } else if (bytes[position] == '{' && vector.type.kind() == TypeKind.ROW) {
        vector.setBoolean(row, true);
        position = decodeObject(bytes, position, column, row, depth + 1);
      } else {
        position = decodeValue(bytes, position, column, vector, row, depth);
      }
      sampleValue(bytes, valueStart, position, vector);
    }
  }

  /** Parses a comma, a name and a colon, sets {@link #parsedMember}, and returns the position. */
  private int parseSeparator(byte[] bytes, int start, JsonMember owner, boolean isFirst) {
    int position =
        isFirst ? start : JsonScanner.skipToken(bytes, start, ',', "expected ',' or '}'");
    int nameStart = JsonScanner.skipNameQuote(bytes, position);
    JsonMember member = owner.getChildren().findShortName(bytes, nameStart);
    int nameEnd;
    if (member != null) {
      nameEnd = nameStart + member.nameLength;
    } else {
      nameEnd = JsonScanner.findStringEnd(bytes, nameStart);
      member = findMember(owner, JsonScanner.unescape(arena, nameStart, nameEnd));
    }
    parsedMember = member;
    return JsonScanner.skipColon(bytes, nameEnd);
  }

  private JsonMember findMember(JsonMember owner, long name) {
    byte[] bytes = arena.getArray();
    int offset = ByteArena.getOffset(name);
    int length = ByteArena.getLength(name);
    JsonMember member = owner.getChildren().find(bytes, offset, length);
    if (member != null) {
      return member;
    }
    String text = arena.getString(name);
    JsonMember column = owner.findColumnIgnoringCase(text);
    int flags = column == null ? getEnvelopeFlags(owner, text) : column.flags;
    boolean isMarker = owner == root && column == null && flags != 0;
    if (!isMarker
        && (learnedMemberCount >= MAX_LEARNED_MEMBERS || length > MAX_LEARNED_NAME_LENGTH)) {
      if (column != null) {
        return Objects.requireNonNull(column.anonymousAlias);
      }
      return flags == 0 ? unknownMember : nestedColumnName;
    }
    learnedMemberCount++;
    member = owner.getChildren().add(bytes, offset, length);
    member.flags = flags;
    return column == null ? member : member.makeAliasOf(column);
  }

  private int getEnvelopeFlags(JsonMember owner, String undeclaredName) {
    if (owner != root) {
      return root.hasColumn(undeclaredName) ? JsonMember.ENVELOPE_MARKER : 0;
    }
    return switch (undeclaredName) {
      case Envelope.SCHEMA_NAME -> envelope.getSchemaFlags();
      case Envelope.OPERATION_NAME -> JsonMember.ENVELOPE_MARKER | JsonMember.VALUE_DEPENDENT;
      default -> 0;
    };
  }

  /** A value that does not convert fails its column, and the members of a ROW with it. */
  private int decodeValue(
      byte[] bytes, int start, JsonMember column, ValueVector vector, int row, int depth) {
    try {
      clearDescendants(column, row);
      return ValueDecoder.decode(bytes, start, vector, row, depth);
    } catch (DataException e) {
      String reason = "column " + column.columnName + ": " + e.getReason();
      vector.setFailure(row, reason);
      for (ValueVector descendant : column.descendantVectors) {
        descendant.setFailure(row, reason);
      }
      stopSample();
      return JsonScanner.skipValue(bytes, start, depth);
    }
  }

  private int skipValue(byte[] bytes, int start, JsonMember member, int row, int depth) {
    byte first = bytes[start];
    if (first == '{') {
      return decodeObject(bytes, start, member, row, depth + 1);
    } else if (first == '[') {
      return skipArray(bytes, start, member, row, depth + 1);
    } else if (first == '"' && WrapperCheck.mayEncodeJson(bytes, start + 1)) {
      recordFlags |= JsonMember.ENVELOPE_MARKER | JsonMember.VALUE_DEPENDENT;
    }
    return JsonScanner.skipScalar(bytes, start);
  }

  private int skipArray(byte[] bytes, int start, JsonMember member, int row, int depth) {
    JsonScanner.checkDepth(depth, start);
    int position = JsonScanner.skipWhitespace(bytes, start + 1);
    if (bytes[position] == ']') {
      return position + 1;
    }
    while (true) {
      int valueEnd = skipValue(bytes, position, member, row, depth);
      sampleValue(bytes, position, valueEnd, null);
      position = JsonScanner.skipWhitespace(bytes, valueEnd);
      if (bytes[position] == ']') {
        return position + 1;
      }
      position = JsonScanner.skipToken(bytes, position, ',', "expected ',' or ']'");
    }
  }

  private void stopSample() {
    if (sample != null) {
      sample.markUnsupported();
      sample = null;
    }
  }

  private void sampleValue(byte[] bytes, int start, int end, @Nullable ValueVector vector) {
    if (sample != null) {
      sample.addValue(bytes, start, end, vector);
    }
  }

  private void clearDescendants(JsonMember member, int row) {
    for (ValueVector vector : member.descendantVectors) {
      vector.setNull(row);
      if (sample != null) {
        sample.addNull(vector);
      }
    }
  }
}
