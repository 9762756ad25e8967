package dev.spillway.engine.json;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member name at one nesting path, with a prediction of the member that follows it.
 *
 * <p>The prediction is the literal <em>separator</em> last seen between this member's value and the
 * next value, such as {@code , "price": }. It was validated when it was recorded, so matching its
 * bytes replaces tokenizing, validating and looking up the next name. It never affects a result.
 */
public final class JsonMember {
  static final int NAME_PADDING = 2 * Long.BYTES;

  private static final int MAX_SEPARATOR_LENGTH = 4 * Long.BYTES;

  /** UTF-8, padded for word reads. */
  final byte[] name;

  final int nameLength;

  // See MemberTable. No text yields the initial pair, since a zero byte clears the second word.
  long shortNameLow;
  long shortNameHigh = 1;

  /** A bit of {@link #flags}: a record with this name may be an {@link Envelope}. */
  static final int ENVELOPE_MARKER = 1;

  /** A bit of {@link #flags}: whether it is one can depend on scalar values. */
  static final int VALUE_DEPENDENT = 2;

  /** A bit of {@link #flags}: see {@link WrapperCheck#isAmbiguousColumn}. */
  static final int AMBIGUOUS_COLUMN = 4;

  /** A bit of {@link #flags}: any other top-level column. */
  static final int ORDINARY_COLUMN = 8;

  int flags;

  /** The column whose name differs from this one only in case, or null. */
  @Nullable JsonMember aliasedColumn;

  /** For a column: the latest object that had its exact name, whose aliases it ignores. */
  long exactObjectNumber;

  /** For a column: stands for its aliases that are not remembered. */
  @Nullable JsonMember anonymousAlias;

  /** The columns below this member by lower-case name; null for two that differ only in case. */
  @Nullable Map<String, @Nullable JsonMember> columnByFoldedName;

  /** The column's declared type. */
  DataType type = DataType.ROW;

  private final List<JsonMember> childColumns = new ArrayList<>(0);

  /** The column's name in messages. */
  public String columnName = "";

  /** Receives the value; null if no view reads it. */
  public @Nullable ValueVector vector;

  /** The members of objects in this member's value. */
  private @Nullable MemberTable children;

  /** The vectors of all members below this one. */
  ValueVector[] descendantVectors = new ValueVector[0];

  JsonMember successor = this;
  int separatorLength;

  // A word with a bit outside its mask never matches, which is the initial state.
  private long word0 = 1;
  private long word1;
  private long word2;
  private long word3;
  private long mask0;
  private long mask1;
  private long mask2;
  private long mask3;

  JsonMember(byte[] source, int offset, int length) {
    name = new byte[length + NAME_PADDING];
    nameLength = length;
    System.arraycopy(source, offset, name, 0, length);
  }

  static JsonMember createAnonymous() {
    return new JsonMember(new byte[0], 0, 0);
  }

  /** Adds a child that is a column of the table. */
  JsonMember declareChild(byte[] childName) {
    JsonMember column = getChildren().add(childName, 0, childName.length);
    childColumns.add(column);
    column.anonymousAlias = createAnonymous().makeAliasOf(column);
    if (columnByFoldedName == null) {
      columnByFoldedName = new HashMap<>();
    }
    String foldedName = foldCase(new String(childName, StandardCharsets.UTF_8));
    columnByFoldedName.put(foldedName, columnByFoldedName.containsKey(foldedName) ? null : column);
    return column;
  }

  /** Returns the only column below this member that has {@code childName}, in any case. */
  @Nullable JsonMember findColumnIgnoringCase(String childName) {
    return columnByFoldedName == null ? null : columnByFoldedName.get(foldCase(childName));
  }

  /** Returns whether a column below this member has {@code childName}, in any case. */
  public boolean hasColumn(String childName) {
    return columnByFoldedName != null && columnByFoldedName.containsKey(foldCase(childName));
  }

  public String getName() {
    return new String(name, 0, nameLength, StandardCharsets.UTF_8);
  }

  public List<JsonMember> getChildColumns() {
    return childColumns;
  }

  /** Returns the columns below this member as the fields of one type. */
  DataType createRowType() {
    List<DataType.Field> fields = new ArrayList<>();
    for (JsonMember column : childColumns) {
      fields.add(
          new DataType.Field(
              column.getName(),
              column.type.kind() == TypeKind.ROW ? column.createRowType() : column.type));
    }
    return DataType.elementRow(fields);
  }

  JsonMember makeAliasOf(JsonMember column) {
    aliasedColumn = column;

    return this;
  }

  static String foldCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  MemberTable getChildren() {
    if (children == null) {
      children = new MemberTable();
    }
    return children;
  }

  boolean matchesSeparator(byte[] bytes, int position) {
    long difference =
        ((Bytes.getWord(bytes, position) & mask0) ^ word0)
            | ((Bytes.getWord(bytes, position + 8) & mask1) ^ word1);
    if (separatorLength > 2 * Long.BYTES) {
      difference |=
          ((Bytes.getWord(bytes, position + 16) & mask2) ^ word2)
              | ((Bytes.getWord(bytes, position + 24) & mask3) ^ word3);
    }
    return difference == 0;
  }

  void recordSuccessor(JsonMember next, byte[] bytes, int position, int length) {
    if (length > MAX_SEPARATOR_LENGTH) {
      return;
    }
    successor = next;
    separatorLength = length;
    mask0 = Bytes.getMask(length);
    mask1 = Bytes.getMask(length - 8);
    mask2 = Bytes.getMask(length - 16);
    mask3 = Bytes.getMask(length - 24);
    word0 = Bytes.getWord(bytes, position) & mask0;
    word1 = Bytes.getWord(bytes, position + 8) & mask1;
    word2 = Bytes.getWord(bytes, position + 16) & mask2;
    word3 = Bytes.getWord(bytes, position + 24) & mask3;
  }
}
