package dev.spillway.engine.json;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import java.util.Arrays;
import java.util.List;

/**
 * Adds the NULL members that the stored form of a keyed row omits. It converts no value, and copies
 * what does not match the type, because feature level 1 stores the producer's text unchecked.
 */
final class StoredValueFormatter {
  private final DataType type;
  private final ByteArena input;
  private final CollectionCursor cursor;

  /** The formatters of the next level: one for each field of the type. */
  private final List<StoredValueFormatter> fieldFormatters;

  StoredValueFormatter(DataType type, ByteArena input) {
    this.type = type;
    this.input = input;
    cursor = new CollectionCursor(input);
    fieldFormatters =
        type.fields().stream().map(field -> new StoredValueFormatter(field.type(), input)).toList();
  }

  /**
   * Appends {@code json}, a slice of the input. It is copied without its NULL members if they would
   * make {@code output} exceed {@link NestedValueWriter#MAX_TEXT_BYTES}.
   */
  void appendColumn(ByteArena output, long json) {
    int start = output.getSize();
    appendValue(output, json);
    if (exceedsLimit(output)) {
      output.setSize(start);
      output.append(input, json);
    }
  }

  private void appendValue(ByteArena output, long json) {
    int firstByte = cursor.getFirstByte(json);
    if (type.kind() == TypeKind.ELEMENT_ROW && firstByte == '{') {
      appendFields(output, json);
    } else if ((type.kind() == TypeKind.ARRAY && firstByte == '[')
        || (type.kind() == TypeKind.MAP && firstByte == '{')) {
      appendElements(output, json);
    } else {
      output.append(input, json);
    }
  }

  private void appendFields(ByteArena output, long object) {
    long[] members =
        type.fields().stream()
            .mapToLong(field -> cursor.findMember(object, field.name()))
            .toArray();
    if (Arrays.stream(members).filter(member -> member >= 0).count() < cursor.countValues(object)) {
      // The object has undeclared members, or names in another case.
      output.append(input, object);
      return;
    }
    output.appendByte('{');
    for (int index = 0; index < members.length; index++) {
      NestedValueWriter.appendName(output, index, type.fields().get(index).name());
      if (members[index] < 0) {
        JsonOutput.appendSyntax(output, "null");
      } else {
        fieldFormatters.get(index).appendValue(output, members[index]);
      }
    }
    output.appendByte('}');
  }

  private void appendElements(ByteArena output, long collection) {
    boolean isMap = type.kind() == TypeKind.MAP;
    output.appendByte(isMap ? '{' : '[');
    cursor.open(collection);
    for (int index = 0; !exceedsLimit(output) && cursor.advance(); index++) {
      NestedValueWriter.startElement(
          output, index, isMap ? input.getString(cursor.getName()) : null);
      fieldFormatters.getFirst().appendValue(output, cursor.getValue());
    }
    output.appendByte(isMap ? '}' : ']');
  }

  private static boolean exceedsLimit(ByteArena output) {
    return output.getSize() > NestedValueWriter.MAX_TEXT_BYTES;
  }
}
