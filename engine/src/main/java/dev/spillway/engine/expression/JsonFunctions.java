package dev.spillway.engine.expression;

import dev.spillway.engine.json.CollectionCursor;
import dev.spillway.engine.json.CollectionIndex;
import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.function.LongBinaryOperator;

/** The functions of JSON text: that of an ARRAY, a MAP or an ELEMENT_ROW, or any in a string. */
final class JsonFunctions {
  private final ValueVector[] arguments;
  private final ValueVector result;
  private final JsonCursor cursor;

  private JsonFunctions(ValueVector[] arguments, ValueVector result) {
    this.arguments = arguments;
    this.result = result;
    cursor = new JsonCursor(result.arena);
  }

  static RowFunction bind(ScalarFunction function, ValueVector[] arguments, ValueVector result) {
    JsonFunctions functions = new JsonFunctions(arguments, result);
    return switch (function) {
      case ITEM ->
          arguments[0].type.kind() == TypeKind.ELEMENT_ROW
              ? functions.bindField()
              : functions.bindItem(functions.cursor::findElement, functions.cursor::findMember);
      case CARDINALITY -> functions.bindCardinality();
      case ARRAY_CONTAINS -> functions.bindSearch();
      default -> functions::readScalar;
    };
  }

  private RowFunction bindCardinality() {
    CollectionCursor elements = new CollectionCursor(result.arena);
    return row -> result.setRaw(row, elements.countValues(arguments[0].values[row]));
  }

  /** Binds ITEM of an ARRAY or a MAP that many rows read. */
  static RowFunction bindIndexedItem(
      ValueVector[] arguments, ValueVector result, CollectionIndex index) {
    return new JsonFunctions(arguments, result).bindItem(index::findElement, index::findMember);
  }

  private RowFunction bindItem(LongBinaryOperator findElement, LongBinaryOperator findMember) {
    return row -> readItem(row, findElement, findMember);
  }

  private void readItem(int row, LongBinaryOperator findElement, LongBinaryOperator findMember) {
    long collection = arguments[0].values[row];
    long key = arguments[1].values[row];
    boolean isArray = arguments[0].type.kind() == TypeKind.ARRAY;
    try {
      cursor.decode(
          isArray
              ? findElement.applyAsLong(collection, key - 1)
              : findMember.applyAsLong(collection, key),
          result,
          row);
    } catch (DataException e) {
      throw new DataException(
          "element "
              + (isArray ? key : "'" + arguments[1].getString(row) + "'")
              + ": "
              + e.getReason());
    }
  }

  private RowFunction bindField() {
    String name = arguments[1].getString(0);
    boolean ignoresCase = arguments[0].type.ignoresCaseOf(name);
    return row -> {
      long object = arguments[0].values[row];
      long value = cursor.findMember(object, arguments[1].values[row]);
      try {
        cursor.decode(
            value < 0 && ignoresCase ? cursor.findMemberIgnoringCase(object, name) : value,
            result,
            row);
      } catch (DataException e) {
        throw new DataException("member " + name + ": " + e.getReason());
      }
    };
  }

  private RowFunction bindSearch() {
    ValueVector array = arguments[0];
    ValueVector value = arguments[1];
    ValueVector element =
        new ValueVector(array.type.getElementType(), result.arena, 1, array.epochUnit);
    return row -> {
      if (array.isAbsent(row)) {
        result.setNull(row);
        return;
      }
      boolean isFound = false;
      int arenaSize = result.arena.getSize();
      cursor.open(array.values[row]);
      while (!isFound && cursor.advance()) {
        if (value.isAbsent(row)) {
          isFound = cursor.getFirstByte(cursor.getValue()) == 'n';
        } else {
          cursor.decode(cursor.getValue(), element, 0);
          isFound = !element.isAbsent(0) && Comparisons.compare(element, 0, value, row) == 0;
          // Releases the unescaped copy of the element.
          result.arena.setSize(arenaSize);
        }
      }
      result.setBoolean(row, isFound);
    };
  }

  private void readScalar(int row) {
    long value = cursor.validate(arguments[0].values[row]);
    for (int index = 1; index < arguments.length && value >= 0; index++) {
      long step = arguments[index].values[row];
      if (arguments[index].type.kind() == TypeKind.STRING) {
        value = cursor.getFirstByte(value) == '{' ? cursor.findMember(value, step) : -1;
      } else {
        value = cursor.getFirstByte(value) == '[' ? cursor.findElement(value, step) : -1;
      }
    }
    // A number is not scanned again, because the bytes after the whole text may be digits.
    switch (value < 0 ? 'n' : cursor.getFirstByte(value)) {
      case 'n', '{', '[' -> result.setNull(row);
      case '"' -> cursor.decode(value, result, row);
      default -> result.setRaw(row, value);
    }
  }
}
