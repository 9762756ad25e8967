package dev.spillway.engine.json;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes JSON objects from an arena into the vectors of the bound columns, in one pass.
 *
 * <p>The whole text is validated, but only bound columns are converted and type-checked. A missing
 * member is NULL, and the last of duplicate members wins. A leading byte order mark is skipped.
 * Strings are slices of the arena, copied only if they have escapes. See {@link Member} for how
 * names are matched. Records of the most common {@link RecordShape} are decoded by generated code.
 */
public final class JsonDecoder {
  static final int MAX_DEPTH = 128;

  /** Unbound names are remembered to predict their neighbors; these two limits bound the memory. */
  private static final int MAX_LEARNED_MEMBERS = 2048;

  private static final int MAX_LEARNED_NAME_LENGTH = 64;

  /** One record in this many updates predictions, which wastes little when they keep failing. */
  private static final int LEARNING_INTERVAL = 16;

  /** A prime, so that the samples do not follow a period of the input. */
  private static final int SHAPE_SAMPLE_INTERVAL = 4099;

  private static final int BYTE_ORDER_MARK = 0xBFBBEF;

  private final ByteArena arena;
  private final Member root = Member.createAnonymous();

  /** Stands for every name that is not remembered, at any depth. */
  private final Member unknownMember = Member.createAnonymous();

  private int learnedMemberCount;
  private int recordCount;
  private boolean isLearning;

  /** The second result of {@link #parseSeparator}. */
  private Member parsedMember = root;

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
  }

  /** Returns the vector that receives {@code column}. Call it before the first decode. */
  public ValueVector bindColumn(Column column, int capacity) {
    List<String> path = column.path();
    Member member = findOrAddMember(path);
    if (member.vector != null) {
      return member.vector;
    }
    ValueVector vector = new ValueVector(column.type(), arena, capacity);
    member.vector = vector;
    member.columnName = column.getName();
    for (int depth = 0; depth < path.size(); depth++) {
      Member ancestor = findOrAddMember(path.subList(0, depth));
      int count = ancestor.descendantVectors.length;
      ancestor.descendantVectors = Arrays.copyOf(ancestor.descendantVectors, count + 1);
      ancestor.descendantVectors[count] = vector;
    }
    if (path.size() > 1) {
      bindColumn(new Column(path.subList(0, path.size() - 1), DataType.ROW), capacity);
    }
    return vector;
  }

  private Member findOrAddMember(List<String> path) {
    Member member = root;
    for (String name : path) {
      byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
      MemberTable table = member.getChildren();
      Member child =
          table.find(Arrays.copyOf(bytes, bytes.length + Member.NAME_PADDING), 0, bytes.length);
      member = child != null ? child : table.add(bytes, 0, bytes.length);
    }
    return member;
  }

  /**
   * Decodes the arena slice {@code text} into {@code row} of every bound vector.
   *
   * @throws DataException if the text is not one JSON object, or a bound column has a wrong type;
   *     the row's content is then undefined
   */
  public void decode(long text, int row) {
    int start = ByteArena.getOffset(text);
    int end = start + ByteArena.getLength(text);
    // Unescaped copies are shorter than the text, so the array is not replaced while it is read.
    byte[] bytes = arena.reserve(end - start + 1);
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
      bytes[end] = byteAfterText;
    }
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
      int position = JsonScanner.skipWhitespace(bytes, hasMark ? start + 3 : start);
      if (bytes[position] != '{') {
        throw new SyntaxException("expected an object", position);
      }
      position = JsonScanner.skipWhitespace(bytes, decodeObject(bytes, position, root, row, 1));
      if (position != end) {
        throw new SyntaxException("unexpected text after the object", position);
      }
    } catch (SyntaxException e) {
      String cause = e.position >= end ? "unexpected end of text" : e.getMessage();
      throw new DataException("invalid JSON at byte " + (e.position - start) + ": " + cause);
    }
  }

  /** Decodes the object whose brace is at {@code start} and returns the position after it. */
  private int decodeObject(byte[] bytes, int start, Member owner, int row, int depth) {
    checkDepth(depth, start);
    clearDescendants(owner, row);
    MemberTable table = owner.getChildren();
    Member member = table.start;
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
        int valueStart = parseSeparator(bytes, tokenStart, table, position == start + 1);
        if (isLearning && member != unknownMember) {
          member.recordSuccessor(parsedMember, bytes, position, valueStart - position);
        }
        member = parsedMember;
        position = valueStart;
      }
      position = JsonScanner.skipWhitespace(bytes, position);
      int valueStart = position;
      ValueVector vector = member.vector;
      if (vector == null) {
        position = skipValue(bytes, position, member, row, depth);
      } else if (bytes[position] == '{' && vector.type.kind() == TypeKind.ROW) {
        vector.setBoolean(row, true);
        position = decodeObject(bytes, position, member, row, depth + 1);
      } else {
        position = decodeScalar(bytes, position, member, vector, row);
      }
      sampleValue(bytes, valueStart, position, vector);
    }
  }

  /** Parses a comma, a name and a colon, sets {@link #parsedMember}, and returns the position. */
  private int parseSeparator(byte[] bytes, int start, MemberTable table, boolean isFirst) {
    int position = isFirst ? start : skipToken(bytes, start, ',', "expected ',' or '}'");
    if (bytes[position] != '"') {
      throw new SyntaxException("expected a member name", position);
    }
    Member member = table.findShortName(bytes, position + 1);
    int nameEnd;
    if (member != null) {
      nameEnd = position + 1 + member.nameLength;
    } else {
      nameEnd = JsonScanner.findStringEnd(bytes, position + 1);
      member = findMember(table, bytes, JsonScanner.unescape(arena, position + 1, nameEnd));
    }
    parsedMember = member;
    return skipToken(bytes, JsonScanner.skipWhitespace(bytes, nameEnd + 1), ':', "expected ':'");
  }

  private Member findMember(MemberTable table, byte[] bytes, long name) {
    int offset = ByteArena.getOffset(name);
    int length = ByteArena.getLength(name);
    Member member = table.find(bytes, offset, length);
    if (member != null) {
      return member;
    }
    if (learnedMemberCount == MAX_LEARNED_MEMBERS || length > MAX_LEARNED_NAME_LENGTH) {
      return unknownMember;
    }
    learnedMemberCount++;
    return table.add(bytes, offset, length);
  }

  private int decodeScalar(byte[] bytes, int start, Member member, ValueVector vector, int row) {
    byte first = bytes[start];
    TypeKind kind = vector.type.kind();
    try {
      if (first == '"' && (kind == TypeKind.STRING || kind == TypeKind.TIMESTAMP)) {
        return StringDecoder.decode(bytes, start + 1, vector, row);
      }
      if (JsonScanner.isNumberStart(first) && isNumeric(kind)) {
        return NumberDecoder.decode(bytes, start, vector, row);
      }
      return decodeKeyword(bytes, start, member, vector, row);
    } catch (DataException e) {
      throw new DataException("column " + member.columnName + ": " + e.getReason());
    }
  }

  /** Decodes null or a boolean. Any other value that reaches this point has the wrong type. */
  private int decodeKeyword(byte[] bytes, int start, Member member, ValueVector vector, int row) {
    byte first = bytes[start];
    if (first == '"' || first == '{' || first == '[' || JsonScanner.isNumberStart(first)) {
      throw createTypeException(vector, first);
    }
    int end = JsonScanner.skipKeyword(bytes, start);
    if (first == 'n') {
      vector.setNull(row);
      clearDescendants(member, row);
    } else if (vector.type.kind() == TypeKind.BOOLEAN) {
      vector.setBoolean(row, first == 't');
    } else {
      throw createTypeException(vector, first);
    }
    return end;
  }

  private int skipValue(byte[] bytes, int start, Member member, int row, int depth) {
    byte first = bytes[start];
    if (first == '{') {
      return decodeObject(bytes, start, member, row, depth + 1);
    } else if (first == '[') {
      return skipArray(bytes, start, member, row, depth + 1);
    }
    return JsonScanner.skipScalar(bytes, start);
  }

  private int skipArray(byte[] bytes, int start, Member member, int row, int depth) {
    checkDepth(depth, start);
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
      position = skipToken(bytes, position, ',', "expected ',' or ']'");
    }
  }

  /** Skips the character {@code token} and the whitespace after it. */
  private static int skipToken(byte[] bytes, int position, char token, String errorMessage) {
    if (bytes[position] != token) {
      throw new SyntaxException(errorMessage, position);
    }
    return JsonScanner.skipWhitespace(bytes, position + 1);
  }

  private void sampleValue(byte[] bytes, int start, int end, @Nullable ValueVector vector) {
    if (sample != null) {
      sample.addValue(bytes, start, end, vector);
    }
  }

  private void clearDescendants(Member member, int row) {
    for (ValueVector vector : member.descendantVectors) {
      vector.setNull(row);
      if (sample != null) {
        sample.addNull(vector);
      }
    }
  }

  private static void checkDepth(int depth, int position) {
    if (depth > MAX_DEPTH) {
      throw new SyntaxException("nesting exceeds " + MAX_DEPTH + " levels", position);
    }
  }

  private static boolean isNumeric(TypeKind kind) {
    return kind == TypeKind.BIGINT
        || kind == TypeKind.INT
        || kind == TypeKind.DECIMAL
        || kind == TypeKind.DOUBLE;
  }

  private static DataException createTypeException(ValueVector vector, byte firstByte) {
    String actualType =
        switch (firstByte) {
          case '"' -> "a string";
          case '{' -> "an object";
          case '[' -> "an array";
          case 't', 'f' -> "a boolean";
          default -> "a number";
        };
    return new DataException("expected " + vector.type + ", found " + actualType);
  }
}
