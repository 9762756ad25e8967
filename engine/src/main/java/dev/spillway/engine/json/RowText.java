package dev.spillway.engine.json;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of the rows and keys of a keyed table.
 *
 * <p>A row is a JSON object of its columns that are not NULL, so it stays valid when columns are
 * added or reordered. A ROW in an ARRAY or a MAP omits its NULL members too. A key is its JSON
 * values with commas between them, such as {@code 7,"eu"}. Equal keys have equal texts. Both have
 * only values of the declared types, apart from the elements of a row that feature level 1 has
 * stored.
 */
public final class RowText {
  private RowText() {}

  /** Appends the key that {@code row} of {@code keyVectors} holds, in which no value is absent. */
  public static void appendKey(ByteArena output, ValueVector[] keyVectors, int row) {
    for (int index = 0; index < keyVectors.length; index++) {
      if (index > 0) {
        output.appendByte(',');
      }
      JsonOutput.appendValue(output, keyVectors[index], row);
    }
  }

  /** Returns the text of {@link #appendKey}, after writing it to {@code buffer}. */
  public static String formatKey(ByteArena buffer, ValueVector[] keyVectors, int row) {
    buffer.clearAndTrim();
    appendKey(buffer, keyVectors, row);
    return buffer.getString(buffer.getSliceFrom(0));
  }

  /** Returns the text before the value of each of {@code columns}, for {@link #appendRow}. */
  static byte[][] encodeNames(List<Column> columns) {
    return columns.stream().map(RowText::encodeName).toArray(byte[][]::new);
  }

  private static byte[] encodeName(Column column) {
    ByteArena name = new ByteArena(0);
    JsonOutput.appendString(name, column.path().getLast());
    name.appendByte(':');
    return name.toArray();
  }

  /**
   * Appends the first row of {@code vectors}, which are those of {@code columns}.
   *
   * @param writers by column; a value without one is copied
   * @throws DataException if an element does not have its type
   */
  static void appendRow(
      ByteArena output,
      List<Column> columns,
      byte[][] names,
      ValueVector[] vectors,
      @Nullable NestedValueWriter[] writers) {
    output.appendByte('{');
    int depth = 1;
    for (int index = 0; index < vectors.length; index++) {
      // The members of a ROW that is NULL are NULL too.
      if (!vectors[index].isAbsent(0)) {
        depth = startMember(output, columns.get(index), names[index], depth);
        NestedValueWriter writer = writers[index];
        if (vectors[index].type.kind() == TypeKind.ROW) {
          output.appendByte('{');
          depth++;
        } else if (writer != null) {
          appendCollection(output, columns.get(index), writer, vectors[index].values[0]);
        } else {
          JsonOutput.appendValue(output, vectors[index], 0);
        }
      }
    }
    closeObjects(output, depth);
  }

  private static void appendCollection(
      ByteArena output, Column column, NestedValueWriter writer, long json) {
    try {
      writer.appendValue(output, json);
    } catch (DataException e) {
      throw new DataException("column " + column.getName() + ": " + e.getReason());
    }
  }

  /** Returns a stored row with all of {@code columns}, in their order and with their NULLs. */
  public static String formatRow(List<Column> columns, String storedRow) {
    ByteArena input = new ByteArena(0);
    JsonOutput.appendSyntax(input, storedRow);
    JsonCursor cursor = new JsonCursor(input);
    Map<List<String>, Long> objectByPath = new HashMap<>(Map.of(List.of(), input.getSliceFrom(0)));
    ByteArena output = new ByteArena(input.getSize());
    output.appendByte('{');
    int depth = 1;
    for (Column column : columns) {
      Long parent = objectByPath.get(column.path().subList(0, column.path().size() - 1));
      if (parent == null) {
        continue;
      }
      depth = startMember(output, column, encodeName(column), depth);
      long value = cursor.findMember(parent, column.path().getLast());
      if (value < 0) {
        JsonOutput.appendSyntax(output, "null");
      } else if (column.type().kind() == TypeKind.ROW) {
        objectByPath.put(column.path(), value);
        output.appendByte('{');
        depth++;
      } else if (column.type().kind().isJsonText()) {
        new StoredValueFormatter(column.type(), input).appendColumn(output, value);
      } else {
        output.append(input, value);
      }
    }
    closeObjects(output, depth);
    return output.getString(output.getSliceFrom(0));
  }

  /** Returns the UTF-8 text of a stored row with only the top-level members of {@code names}. */
  public static byte[] selectMembers(String storedRow, Set<String> names) {
    ByteArena input = new ByteArena(storedRow.length());
    JsonOutput.appendSyntax(input, storedRow);
    JsonCursor cursor = new JsonCursor(input);
    ByteArena output = new ByteArena(64);
    output.appendByte('{');
    cursor.open(input.getSliceFrom(0));
    while (cursor.advance()) {
      String name = input.getString(cursor.getName());
      if (names.contains(name)) {
        JsonOutput.appendSyntax(output, output.getSize() > 1 ? "," : "");
        JsonOutput.appendString(output, name);
        output.appendByte(':');
        output.append(input, cursor.getValue());
      }
    }
    output.appendByte('}');
    return output.toArray();
  }

  /** Returns the number of objects that stay open, of {@code depth}. */
  private static int startMember(ByteArena output, Column column, byte[] name, int depth) {
    closeObjects(output, depth - column.path().size());
    if (output.getArray()[output.getSize() - 1] != '{') {
      output.appendByte(',');
    }
    output.append(name);
    return column.path().size();
  }

  private static void closeObjects(ByteArena output, int count) {
    for (int index = 0; index < count; index++) {
      output.appendByte('}');
    }
  }
}
