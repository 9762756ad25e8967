package dev.spillway.engine.json;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;

/** Iterates over the elements or members of a valid JSON array or object in an arena. */
public sealed class JsonCursor permits CollectionCursor {
  final ByteArena arena;
  private boolean isObject;
  private int position;
  private int nameStart;
  private int nameEnd;
  private int valueStart;

  public JsonCursor(ByteArena arena) {
    this.arena = arena;
  }

  /**
   * Returns the slice {@code text} without surrounding whitespace, or -1 if it is not valid JSON.
   * The text may be anywhere in the arena.
   */
  public long validate(long text) {
    byte[] bytes = arena.getArray();
    int end = ByteArena.getOffset(text) + ByteArena.getLength(text);
    byte byteAfterText = bytes[end];
    bytes[end] = 0;
    try {
      int start = JsonScanner.skipWhitespace(bytes, ByteArena.getOffset(text));
      int valueEnd = JsonScanner.skipValue(bytes, start, 0);
      return JsonScanner.skipWhitespace(bytes, valueEnd) == end
          ? ByteArena.createSlice(start, valueEnd - start)
          : -1;
    } catch (SyntaxException e) {
      return -1;
    } finally {
      bytes[end] = byteAfterText;
    }
  }

  /** Moves before the first value of the array or object whose slice is {@code container}. */
  public void open(long container) {
    position = ByteArena.getOffset(container) + 1;
    isObject = arena.getArray()[position - 1] == '{';
  }

  /** Moves to a {@link #getPosition position} that this cursor had in {@code container}. */
  void openAt(long container, int earlierPosition) {
    open(container);
    position = earlierPosition;
  }

  int getPosition() {
    return position;
  }

  /** Moves to the next value, and returns false if there is none. */
  public boolean advance() {
    byte[] bytes = arena.getArray();
    valueStart = JsonScanner.skipWhitespace(bytes, position);
    if (bytes[valueStart] == '}' || bytes[valueStart] == ']') {
      return false;
    }
    if (bytes[valueStart] == ',') {
      valueStart = JsonScanner.skipWhitespace(bytes, valueStart + 1);
    }
    if (isObject) {
      nameStart = valueStart + 1;
      nameEnd = JsonScanner.findStringEnd(bytes, nameStart);
      valueStart = JsonScanner.skipColon(bytes, nameEnd);
    }
    position = JsonScanner.skipValue(bytes, valueStart, 0);
    return true;
  }

  /** Returns the slice of the current member's unescaped name. */
  public long getName() {
    return JsonScanner.unescape(arena, nameStart, nameEnd);
  }

  /** Returns whether the current member has the name {@code name}, and retains no copy of it. */
  boolean hasName(long name) {
    int arenaSize = arena.getSize();
    boolean isSame = arena.isSameText(getName(), name);
    arena.setSize(arenaSize);
    return isSame;
  }

  /** Returns the slice of the current value's text. */
  public long getValue() {
    return ByteArena.createSlice(valueStart, position - valueStart);
  }

  /** Returns the first byte of a value's slice, which identifies its type. */
  public byte getFirstByte(long value) {
    return arena.getArray()[ByteArena.getOffset(value)];
  }

  /** Returns the content of the string {@code value}. It is empty for -1 and for other types. */
  public String getText(long value) {
    if (value < 0 || getFirstByte(value) != '"') {
      return "";
    }
    int offset = ByteArena.getOffset(value);
    int arenaSize = arena.getSize();
    String text =
        arena.getString(
            JsonScanner.unescape(arena, offset + 1, offset + ByteArena.getLength(value) - 1));
    arena.setSize(arenaSize);
    return text;
  }

  /** Returns the value of an array at {@code index} from 0, or -1. */
  public long findElement(long array, long index) {
    open(array);
    for (long currentIndex = 0; advance(); currentIndex++) {
      if (currentIndex == index) {
        return getValue();
      }
    }
    return -1;
  }

  /**
   * Returns the value of an object's last member whose name equals the slice {@code name}, or -1.
   */
  public long findMember(long object, long name) {
    long value = -1;
    open(object);
    while (advance()) {
      if (hasName(name)) {
        value = getValue();
      }
    }
    return value;
  }

  public long findMember(long object, String name) {
    int arenaSize = arena.getSize();
    arena.append(name.getBytes(StandardCharsets.UTF_8));
    long value = findMember(object, arena.getSliceFrom(arenaSize));
    arena.setSize(arenaSize);
    return value;
  }

  /** As {@link #findMember(long, long)}, for a name in any letter case. */
  public long findMemberIgnoringCase(long object, String name) {
    String foldedName = JsonMember.foldCase(name);
    long value = -1;
    open(object);
    int arenaSize = arena.getSize();
    while (advance()) {
      if (JsonMember.foldCase(arena.getString(getName())).equals(foldedName)) {
        value = getValue();
      }
      arena.setSize(arenaSize);
    }
    return value;
  }

  /**
   * Converts the slice {@code value} of an element or a member as that of a column; -1 is NULL.
   *
   * @throws DataException if it does not have the vector's type
   */
  public void decode(long value, ValueVector vector, int row) {
    if (value < 0) {
      vector.setNull(row);
    } else {
      ValueDecoder.decode(arena.getArray(), ByteArena.getOffset(value), vector, row, 0);
    }
  }
}
