package dev.spillway.engine.expression;

import dev.spillway.engine.json.RowText;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/** Implements {@link dev.spillway.engine.plan.ScalarFunction#LOOKUP}. */
final class LookupFunction implements RowFunction {
  private final RowLookup rows;
  private final int tableId;
  private final ValueVector[] keys;
  private final ValueVector result;
  private final ByteArena key = new ByteArena(64);

  LookupFunction(RowLookup rows, Lookup lookup, ValueVector[] arguments, ValueVector result) {
    this.rows = rows;
    this.result = result;
    tableId = lookup.tableId();
    keys = Arrays.copyOfRange(arguments, arguments.length - lookup.keys().size(), arguments.length);
  }

  @Override
  public void apply(int row) {
    byte[] text = rows.findRow(tableId, RowText.formatKey(key, keys, row));
    if (text == null) {
      result.setNull(row);
    } else {
      int start = result.arena.getSize();
      result.arena.append(text);
      result.setRaw(row, result.arena.getSliceFrom(start));
    }
  }
}
