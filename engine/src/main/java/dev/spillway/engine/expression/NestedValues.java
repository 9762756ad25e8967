package dev.spillway.engine.expression;

import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.json.NestedValueWriter;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;

/** The functions that give a nested value the form of a result's column. */
final class NestedValues {
  private NestedValues() {}

  /** Binds FORMAT_NESTED. */
  static RowFunction bindFormat(ValueVector argument, ValueVector result) {
    NestedValueWriter writer = new NestedValueWriter(result.type, result.arena, argument.epochUnit);
    ByteArena text = new ByteArena(64);
    return row -> {
      text.clearAndTrim();
      writer.appendValue(text, argument.values[row]);
      result.setRaw(row, result.arena.append(text, text.getSliceFrom(0)));
    };
  }

  /** Binds CREATE_ROW. */
  static RowFunction bindCreateRow(ValueVector[] members, ValueVector result) {
    ByteArena text = new ByteArena(64);
    return row -> {
      text.clearAndTrim();
      text.appendByte('{');
      for (int index = 0; index < members.length; index++) {
        NestedValueWriter.appendName(text, index, result.type.fields().get(index).name());
        JsonOutput.appendValue(text, members[index], row);
        NestedValueWriter.checkLength(text);
      }
      text.appendByte('}');
      result.setRaw(row, result.arena.append(text, text.getSliceFrom(0)));
    };
  }
}
