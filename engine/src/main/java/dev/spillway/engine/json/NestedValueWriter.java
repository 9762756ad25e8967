package dev.spillway.engine.json;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a nested value for a result or a keyed table. Its input text cannot be copied, because
 * that can have members which the table does not declare, and values in other forms than their
 * type's.
 */
public final class NestedValueWriter {
  static final int MAX_TEXT_BYTES = 16 << 20;

  /** Holds each value of this level in turn. */
  private final ValueVector value;

  private final CollectionCursor cursor;

  /** The writers of the next level: one for each field of the type. */
  private final List<NestedValueWriter> fieldWriters;

  private final List<Boolean> ignoresCaseByField;

  private boolean omitsNullMembers;

  public NestedValueWriter(DataType type, ByteArena arena, EpochUnit epochUnit) {
    value = new ValueVector(type, arena, 1, epochUnit);
    cursor = new CollectionCursor(arena);
    fieldWriters =
        type.fields().stream()
            .map(field -> new NestedValueWriter(field.type(), arena, epochUnit))
            .toList();
    ignoresCaseByField =
        type.fields().stream().map(field -> type.ignoresCaseOf(field.name())).toList();
  }

  /** See {@link ValueVector#enableEpochDays}. */
  void enableEpochDays() {
    value.enableEpochDays();
    fieldWriters.forEach(NestedValueWriter::enableEpochDays);
  }

  /** Selects the stored form of a keyed row, in which a ROW has no members that are NULL. */
  void omitNullMembers() {
    omitsNullMembers = true;
    fieldWriters.forEach(NestedValueWriter::omitNullMembers);
  }

  /**
   * Appends {@code json}, which is a slice of the arena, or negative for a missing member.
   *
   * @throws DataException if a value at any depth does not have its type
   */
  public void appendValue(ByteArena text, long json) {
    int arenaSize = value.arena.getSize();
    try {
      cursor.decode(json, value, 0);
      if (value.isAbsent(0) || !value.type.kind().isJsonText()) {
        JsonOutput.appendValue(text, value, 0);
      } else if (value.type.kind() == TypeKind.ELEMENT_ROW) {
        appendFields(text, json);
      } else {
        appendElements(text, json);
      }
    } finally {
      // Releases the unescaped copies of strings.
      value.arena.setSize(arenaSize);
    }
    checkLength(text);
  }

  private void appendFields(ByteArena text, long object) {
    text.appendByte('{');
    int memberCount = 0;
    for (int index = 0; index < fieldWriters.size(); index++) {
      String name = value.type.fields().get(index).name();
      long member = cursor.findMember(object, name);
      if (member < 0 && ignoresCaseByField.get(index)) {
        member = cursor.findMemberIgnoringCase(object, name);
      }
      if (omitsNullMembers && (member < 0 || cursor.getFirstByte(member) == 'n')) {
        continue;
      }
      appendName(text, memberCount++, name);
      try {
        fieldWriters.get(index).appendValue(text, member);
      } catch (DataException e) {
        throw new DataException("member " + name + ": " + e.getReason());
      }
    }
    text.appendByte('}');
  }

  private void appendElements(ByteArena text, long collection) {
    boolean isMap = value.type.kind() == TypeKind.MAP;
    text.appendByte(isMap ? '{' : '[');
    cursor.open(collection);
    for (int index = 0; cursor.advance(); index++) {
      startElement(text, index, isMap ? value.arena.getString(cursor.getName()) : null);
      try {
        fieldWriters.getFirst().appendValue(text, cursor.getValue());
      } catch (DataException e) {
        throw new DataException("element " + (index + 1) + ": " + e.getReason());
      }
    }
    text.appendByte(isMap ? '}' : ']');
  }

  /** Appends the text before an element. {@code key} is null in an ARRAY. */
  static void startElement(ByteArena text, int index, @Nullable String key) {
    if (key != null) {
      appendName(text, index, key);
    } else if (index > 0) {
      text.appendByte(',');
    }
  }

  public static void appendName(ByteArena text, int memberIndex, String name) {
    if (memberIndex > 0) {
      text.appendByte(',');
    }
    JsonOutput.appendString(text, name);
    text.appendByte(':');
  }

  public static void checkLength(ByteArena text) {
    if (text.getSize() > MAX_TEXT_BYTES) {
      throw new DataException("the value exceeds " + MAX_TEXT_BYTES + " bytes as JSON");
    }
  }
}
